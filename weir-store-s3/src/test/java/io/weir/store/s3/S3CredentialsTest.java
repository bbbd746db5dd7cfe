package io.weir.store.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectStore;
import io.weir.api.store.ObjectStoreProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.Map;
import java.util.ServiceLoader;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Writes an object from a process whose only credentials come from one provider of the SDK. One
 * mock serves S3 and the providers' services, and the process resolves no host name.
 */
@Tag("process")
class S3CredentialsTest {
  private static final String ROLE = "arn:aws:iam::000000000000:role/test";
  private static final String EXPIRATION = "2099-01-01T00:00:00Z";

  @TempDir Path directory;
  private HttpServer server;
  private String endpoint;
  private volatile String authorization = "";

  /** Opens the store URI in its argument as a node does, if a provider has its scheme. */
  static final class Writer {
    public static void main(String[] arguments) throws IOException {
      URI uri = URI.create(arguments[0]);
      for (ObjectStoreProvider provider : ServiceLoader.load(ObjectStoreProvider.class)) {
        if (provider.getScheme().equals(uri.getScheme())) {
          try (ObjectStore store = provider.openStore(uri)) {
            store.putObject("a", ObjectContent.wrapBytes(new byte[1]));
          }
        }
      }
    }
  }

  @BeforeEach
  void startServer() throws IOException {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    server = HttpServer.create(address, 0, "/", this::handleRequest);
    server.start();
    endpoint = "http://127.0.0.1:" + server.getAddress().getPort();
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void usesAWebIdentity() throws IOException {
    Path token = Files.writeString(directory.resolve("token"), "token");
    assertAccessKey(
        "AssumeRoleWithWebIdentity",
        Map.of("AWS_ROLE_ARN", ROLE, "AWS_WEB_IDENTITY_TOKEN_FILE", token.toString()));
  }

  @Test
  void usesAnAssumedRole() throws IOException {
    writeProfiles(
        """
        [default]
        role_arn = %s
        source_profile = user
        [profile user]
        aws_access_key_id = User
        aws_secret_access_key = secret
        """
            .formatted(ROLE));
    assertAccessKey("AssumeRole", Map.of());
  }

  /** The cached token has expired, so the SDK first refreshes it. */
  @Test
  void usesSingleSignOn() throws Exception {
    writeProfiles(
        """
        [default]
        sso_session = test
        sso_account_id = 000000000000
        sso_role_name = test
        [sso-session test]
        sso_region = us-east-1
        sso_start_url = %s
        """
            .formatted(endpoint));
    String name =
        HexFormat.of().formatHex(MessageDigest.getInstance("SHA-1").digest("test".getBytes(UTF_8)));
    Files.writeString(
        Files.createDirectories(directory.resolve(".aws/sso/cache")).resolve(name + ".json"),
        """
        {"accessToken": "Expired", "expiresAt": "2000-01-01T00:00:00Z", "refreshToken": "token",
         "clientId": "id", "clientSecret": "secret", "registrationExpiresAt": "%s",
         "region": "us-east-1", "startUrl": "%s"}
        """
            .formatted(EXPIRATION, endpoint));
    assertAccessKey("RefreshedToken", Map.of());
  }

  @Test
  void usesACredentialProcess() throws IOException {
    Path output = Files.writeString(directory.resolve("output"), formatCredentials("Process"));
    writeProfiles("[default]\ncredential_process = /bin/cat " + output);
    assertAccessKey("Process", Map.of());
  }

  @Test
  void usesTheCredentialsOfAContainer() throws IOException {
    assertAccessKey(
        "Container", Map.of("AWS_CONTAINER_CREDENTIALS_FULL_URI", endpoint + "/container"));
  }

  @Test
  void loadsNoClassOfTheSdkForAnotherStore() throws IOException {
    assertThat(runWriter("other://bucket", Map.of("JAVA_TOOL_OPTIONS", "-verbose:class")))
        .contains(S3StoreProvider.class.getName())
        .doesNotContain("software.amazon");
  }

  private void writeProfiles(String text) throws IOException {
    Files.writeString(Files.createDirectories(directory.resolve(".aws")).resolve("config"), text);
  }

  private void assertAccessKey(String expected, Map<String, String> variables) throws IOException {
    runWriter("s3://bucket?credentials=role&endpoint=" + endpoint, variables);
    assertThat(authorization).contains("Credential=" + expected + "/");
  }

  /** Returns the output of the process. */
  private String runWriter(String uri, Map<String, String> variables) throws IOException {
    var builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:TieredStopAtLevel=1",
            "-Djdk.net.hosts.file=" + Files.createFile(directory.resolve("hosts")),
            "-Duser.home=" + directory,
            "-cp",
            System.getProperty("java.class.path"),
            Writer.class.getName(),
            uri);
    Map<String, String> environment = builder.environment();
    environment.clear();
    environment.putAll(variables);
    environment.put("AWS_EC2_METADATA_DISABLED", "true");
    environment.put("AWS_ENDPOINT_URL", endpoint);
    environment.put("AWS_REGION", "us-east-1");
    Process process = builder.redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.onExit().join().exitValue()).as(output).isZero();
    return output;
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      String request = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      String response =
          switch (exchange.getRequestURI().getPath()) {
            case "/" -> formatStsResponse(request.replaceAll("Action=(\\w+).*", "$1"));
            case "/container" -> formatCredentials("Container");
            case "/token" -> "{\"accessToken\": \"RefreshedToken\", \"expiresIn\": 3600}";
            case "/federation/credentials" ->
                """
                {"roleCredentials": {"accessKeyId": "%s", "secretAccessKey": "secret",
                 "sessionToken": "token", "expiration": 4070908800000}}
                """
                    .formatted(exchange.getRequestHeaders().getFirst("x-amz-sso_bearer_token"));
            default -> {
              authorization = exchange.getRequestHeaders().getFirst("Authorization");
              yield "";
            }
          };
      exchange.sendResponseHeaders(200, 0);
      exchange.getResponseBody().write(response.getBytes(UTF_8));
    }
  }

  /** The access key is the name of the {@code action}. */
  private static String formatStsResponse(String action) {
    return """
        <%1$sResponse><%1$sResult><Credentials><AccessKeyId>%1$s</AccessKeyId>
        <SecretAccessKey>secret</SecretAccessKey><SessionToken>token</SessionToken>
        <Expiration>%2$s</Expiration></Credentials></%1$sResult></%1$sResponse>
        """
        .formatted(action, EXPIRATION);
  }

  private static String formatCredentials(String accessKey) {
    return """
        {"Version": 1, "AccessKeyId": "%s", "SecretAccessKey": "secret", "Token": "token",
         "Expiration": "%s"}
        """
        .formatted(accessKey, EXPIRATION);
  }
}
