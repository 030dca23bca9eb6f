package org.muster.lab.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.time.Instant;
import java.util.List;
import org.muster.client.Answer;
import org.muster.client.PeerException;

/** How a question ended. */
public sealed interface Outcome {
  /** A word for reports. */
  String label();

  /** What the peer or the client said about a miss. */
  default String message() {
    return "";
  }

  /** An answer. The digest is of its bytes, which are too many to keep. */
  record Answered(
      String id, HashCode digest, String sql, Instant asOf, List<List<JsonNode>> rows, Roll roll)
      implements Outcome {
    public static Answered of(Answer answer) {
      return new Answered(
          answer.id(),
          digestOf(answer),
          answer.sql(),
          Instant.parse(answer.asOf()),
          answer.rows(),
          Roll.of(answer.manifest()));
    }

    public static HashCode digestOf(Answer answer) {
      return Hashing.sha256().hashString(answer.json(), UTF_8);
    }

    @Override
    public String label() {
      return "answered";
    }
  }

  /** Too few sites, or no safe place for the answer. */
  record Refused(PeerException.Refusal refusal, String message) implements Outcome {
    @Override
    public String label() {
      return "refused";
    }
  }

  /** Any other error, labelled with its code, or silence. */
  record Failed(String label, String message) implements Outcome {
    public static final String NO_REPLY = "no_reply";
    public static final String OVERLOADED = "overloaded";
  }
}
