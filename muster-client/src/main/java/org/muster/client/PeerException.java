package org.muster.client;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** The peer replied with an error. Any other IOException means that there was no reply. */
public final class PeerException extends IOException {
  /** Who took part in a question that was refused, and who did not. */
  public record Refusal(int members, int reached, List<Answer.Missing> missing) {}

  /** A place in a question's text, counted from 1. */
  public record Place(int line, int column) {}

  private final JsonNode error;

  private PeerException(JsonNode error) {
    super(error.path("message").asText());
    this.error = error;
  }

  static IOException parse(String body) {
    try {
      JsonNode error = Json.MAPPER.readTree(body).path("error");
      if (error.has("code")) {
        return new PeerException(error);
      }
    } catch (JacksonException notJson) {
      // The exception below reports this, as it does any reply that is not from a peer.
    }
    return new IOException("What replied is not a Muster peer. Check the URL.");
  }

  /**
   * Returns the error's code, such as {@code refused}, {@code overloaded}, {@code invalid_query} or
   * {@code query_failed}.
   */
  public String code() {
    return error.path("code").asText();
  }

  public Optional<Refusal> refusal() {
    return code().equals("refused")
        ? Optional.of(Json.MAPPER.convertValue(error, Refusal.class))
        : Optional.empty();
  }

  public Optional<Place> place() {
    return error.has("column")
        ? Optional.of(Json.MAPPER.convertValue(error, Place.class))
        : Optional.empty();
  }

  /** The whole reply. */
  public String json() {
    return Json.MAPPER.createObjectNode().set("error", error).toString();
  }
}
