package org.muster.peer.verification;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import org.muster.core.query.Attestation;
import org.muster.core.query.Dispute;
import org.muster.core.query.Finding;
import org.muster.protocol.query.trust.Disputes;

/**
 * A dispute as a file for the stewards. Only its field {@code signed} counts: the others repeat it
 * for people to read, and are worked out again by whoever checks it.
 */
public record Evidence(Dispute dispute) {
  private static final ObjectMapper JSON = new ObjectMapper();

  public static Evidence parse(String text) throws IOException {
    try {
      return new Evidence(
          Dispute.parseFrom(
              Base64.getDecoder().decode(JSON.readTree(text).required("signed").asText())));
    } catch (IOException | IllegalArgumentException malformed) {
      throw new IOException(
          "That is not a file of evidence from a peer's folder `disputes`.", malformed);
    }
  }

  /** Whether its signatures are true, and were made with keys that the reader trusts. */
  public boolean isGenuine(SetMultimap<String, ByteString> keys) {
    return Disputes.isGenuine(
        dispute,
        (signer, claim) ->
            keys.containsEntry(signer.getSite(), signer.getPublicKey())
                && claim.isSigned(signer.getPublicKey(), signer.getSignature()));
  }

  /** The members whom a majority contradicts. */
  public List<String> culprits() {
    return Disputes.culprits(dispute);
  }

  /** Who signed what, in sentences. */
  public String describe() {
    Attestation step = dispute.getStep();
    return "In query %s of %s, %s signed %s. Found wrong by: %s. Confirmed by: %s."
        .formatted(
            HexFormat.of().toHexDigits(dispute.getQuestion().getKey()),
            dispute.getQuestion().getAskingSite(),
            step.getSite(),
            step.getStage() == 0
                ? "a seal"
                : "stage " + step.getStage() + " of partition " + step.getPartition(),
            checkersWhoFound(Finding.WRONG),
            checkersWhoFound(Finding.CONFIRMED));
  }

  String toJson() {
    ObjectNode json = JSON.createObjectNode().put("summary", describe());
    culprits().forEach(json.putArray("culprits")::add);
    return json.put("sql", dispute.getQuestion().getSql())
            .put("signed", dispute.toByteArray())
            .toPrettyString()
        + "\n";
  }

  private String checkersWhoFound(Finding finding) {
    List<String> checkers = Disputes.checkersWhoFound(finding, dispute);
    return checkers.isEmpty() ? "nobody" : String.join(", ", checkers);
  }
}
