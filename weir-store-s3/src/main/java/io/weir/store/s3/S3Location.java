package io.weir.store.s3;

import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import javax.xml.stream.XMLStreamException;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.retries.api.BackoffStrategy;
import software.amazon.awssdk.retries.api.RetryStrategy;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * A parsed store URI.
 *
 * @param prefix empty, or ends with a slash
 * @param useRole whether the SDK's default credential chain, which queries instance metadata, is
 *     used
 * @param copyCount how many times a small object is sent at once. With three, a write's p99 on
 *     SeaweedFS was 39 ms instead of 41 to 58. The default is 1, since each copy is billed; raise
 *     it for a store with a long tail. See journal/deployment.md.
 */
record S3Location(
    String bucket,
    String prefix,
    @Nullable URI endpoint,
    String region,
    boolean useRole,
    int copyCount) {
  private static final Set<String> PARAMETERS =
      Set.of("endpoint", "region", "credentials", "copies");
  static final int MAX_ATTEMPT_COUNT = 6;
  static final int MAX_CONNECTION_COUNT = 64;

  /** Errors never quote the URI or its values, since a user may have put a secret there. */
  static S3Location parseUri(URI uri) {
    String bucket = uri.getAuthority();
    if (bucket == null || !bucket.matches("[A-Za-z0-9._-]+")) {
      throw new IllegalArgumentException(
          "the store URI must start with s3://BUCKET; credentials belong in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
    }
    Map<String, String> parameters = parseQuery(uri.getQuery());
    String endpoint = parameters.get("endpoint");
    if (endpoint != null && !endpoint.matches("https?://[^@\\s]+")) {
      throw new IllegalArgumentException(
          "the store's endpoint must be http://HOST:PORT or https://HOST:PORT");
    }
    String credentials = parameters.getOrDefault("credentials", "environment");
    if (!credentials.matches("environment|role")) {
      throw new IllegalArgumentException("the store's credentials must be environment or role");
    }
    String copies = parameters.getOrDefault("copies", "1");
    if (!copies.matches("[1-4]")) {
      throw new IllegalArgumentException("the store's copies must be from 1 to 4");
    }
    String prefix = uri.getPath().replaceAll("^/+|/+$", "");
    return new S3Location(
        bucket,
        prefix.isEmpty() ? "" : prefix + "/",
        endpoint == null ? null : URI.create(endpoint),
        parameters.getOrDefault("region", System.getenv().getOrDefault("AWS_REGION", "us-east-1")),
        credentials.equals("role"),
        Integer.parseInt(copies));
  }

  S3Client createClient(ThrottlingMonitor throttling) {
    return createClient(throttling, Duration.ofSeconds(10));
  }

  /** A {@code socketTimeout} of zero disables it. */
  S3Client createClient(ThrottlingMonitor throttling, Duration socketTimeout) {
    S3ClientBuilder builder =
        S3Client.builder()
            .region(Region.of(region))
            // The mode "auto" would query instance metadata.
            .defaultsMode(DefaultsMode.STANDARD)
            .credentialsProvider(selectCredentials())
            .httpClientBuilder(createHttpClient(socketTimeout))
            .overrideConfiguration(
                configuration ->
                    configuration
                        .retryStrategy(createRetryStrategy())
                        .addExecutionInterceptor(throttling)
                        .addExecutionInterceptor(new ResponseBodyInterceptor()));
    if (endpoint != null) {
      // Compatible servers often lack bucket host names and trailing checksums, and require
      // Content-MD5 for DeleteObjects.
      builder
          .endpointOverride(endpoint)
          .addPlugin(LegacyMd5Plugin.create())
          .forcePathStyle(true)
          .serviceConfiguration(configuration -> configuration.chunkedEncodingEnabled(false))
          .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
          .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED);
    }
    return builder.build();
  }

  static SdkHttpClient.Builder<?> createHttpClient(Duration socketTimeout) {
    return new AbortableHttpClient.Builder(
        Apache5HttpClient.builder()
            .maxConnections(MAX_CONNECTION_COUNT)
            .expectContinueEnabled(false)
            .connectionTimeout(Duration.ofSeconds(3))
            .socketTimeout(socketTimeout));
  }

  private AwsCredentialsProvider selectCredentials() {
    if (useRole) {
      return DefaultCredentialsProvider.builder().build();
    }
    return endpoint != null && System.getenv("AWS_ACCESS_KEY_ID") == null
        ? AnonymousCredentialsProvider.create()
        : EnvironmentVariableCredentialsProvider.create();
  }

  /**
   * Adds 409 ConditionalRequestConflict, which S3 asks clients to retry, to the SDK's conditions,
   * and a response that ends within its XML. The SDK's retry quota is off: sustained throttling
   * would exhaust it, and leave each request one attempt.
   */
  private static RetryStrategy createRetryStrategy() {
    return AwsRetryStrategy.standardRetryStrategy().toBuilder()
        .maxAttempts(MAX_ATTEMPT_COUNT)
        .circuitBreakerEnabled(false)
        .backoffStrategy(
            BackoffStrategy.exponentialDelay(Duration.ofMillis(20), Duration.ofSeconds(1)))
        .throttlingBackoffStrategy(
            BackoffStrategy.exponentialDelay(Duration.ofMillis(100), ThrottlingMonitor.MAX_BACKOFF))
        .retryOnException(
            failure -> failure instanceof S3Exception response && response.statusCode() == 409)
        .retryOnExceptionOrCauseInstanceOf(XMLStreamException.class)
        .build();
  }

  private static Map<String, String> parseQuery(@Nullable String query) {
    var parameters = new HashMap<String, String>();
    for (String pair : query == null ? new String[0] : query.split("&", -1)) {
      String[] parts = pair.split("=", 2);
      if (parts.length < 2 || parts[1].isEmpty() || !PARAMETERS.contains(parts[0])) {
        throw new IllegalArgumentException(
            "the store URI's parameter="
                + parts[0]
                + " has no value or is not one of "
                + new TreeSet<>(PARAMETERS));
      }
      parameters.put(parts[0], parts[1]);
    }
    return parameters;
  }
}
