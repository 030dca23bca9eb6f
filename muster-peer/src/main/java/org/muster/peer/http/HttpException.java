package org.muster.peer.http;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashMap;
import java.util.Map;

/**
 * An error reply of the form {@code {"error": {"code", "message"}}}. A handler may throw it or send
 * it.
 */
public final class HttpException extends Exception {
  /** The usual status if the disk is full or failing. A call may put another in its place. */
  public static final int FAILING_DISK = 507;

  private final int status;
  private final Map<String, String> headers = new HashMap<>();
  private final ObjectNode body = JsonNodeFactory.instance.objectNode();
  private final ObjectNode error = body.putObject("error");

  public HttpException(int status, String code, String message) {
    super(message, null, false, false);
    this.status = status;
    error.put("code", code).put("message", message);
  }

  public static HttpException badRequest(String message) {
    return new HttpException(400, "bad_request", message);
  }

  public HttpException withHeader(String name, String value) {
    headers.put(name, value);
    return this;
  }

  Map<String, String> headers() {
    return headers;
  }

  int status() {
    return status;
  }

  /** The inner object, to which further fields may be added. */
  public ObjectNode error() {
    return error;
  }

  ObjectNode body() {
    return body;
  }
}
