package io.weir.store.s3;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;

/**
 * Reads an XML response before it is parsed, since the SDK does not repeat a request whose
 * connection ends during the parsing.
 */
final class ResponseBodyInterceptor implements ExecutionInterceptor {
  @Override
  public Optional<InputStream> modifyHttpResponseContent(
      Context.ModifyHttpResponse context, ExecutionAttributes attributes) {
    return context.request() instanceof GetObjectRequest && context.httpResponse().isSuccessful()
        ? context.responseBody()
        : context.responseBody().map(ResponseBodyInterceptor::readBody);
  }

  private static InputStream readBody(InputStream body) {
    try (body) {
      return new ByteArrayInputStream(body.readAllBytes());
    } catch (IOException exception) {
      throw RetryableException.create(exception.getMessage(), exception);
    }
  }
}
