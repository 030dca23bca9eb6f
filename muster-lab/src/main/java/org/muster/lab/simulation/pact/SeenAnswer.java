package org.muster.lab.simulation.pact;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.muster.core.query.CoveredSite;
import org.muster.core.query.MissingSite;
import org.muster.lab.simulation.model.Provenance;

/** An answer, read from the JSON that a client would get. */
public record SeenAnswer(
    String id,
    String sql,
    Provenance rows,
    int members,
    List<CoveredSite> covered,
    List<MissingSite> missing,
    ByteString json) {
  private static final ObjectMapper JSON = new ObjectMapper();

  static SeenAnswer parse(ByteString json) {
    JsonNode answer;
    try {
      answer = JSON.readTree(json.newInput());
    } catch (IOException e) {
      throw new UncheckedIOException("An answer is not JSON", e);
    }
    JsonNode row = answer.required("rows").required(0);
    JsonNode manifest = answer.required("manifest");
    List<CoveredSite> covered = new ArrayList<>();
    for (JsonNode site : manifest.required("covered")) {
      covered.add(
          CoveredSite.newBuilder()
              .setSite(site.required("site").asText())
              .setSnapshot(ByteString.fromHex(site.required("snapshot").asText()))
              .setSequence(site.required("sequence").asLong())
              .build());
    }
    List<MissingSite> missing = new ArrayList<>();
    for (JsonNode site : manifest.required("missing")) {
      String reason = site.required("reason").asText().toUpperCase(Locale.ROOT);
      missing.add(
          MissingSite.newBuilder()
              .setSite(site.required("site").asText())
              .setReason(MissingSite.Reason.valueOf(reason))
              .build());
    }
    return new SeenAnswer(
        answer.required("id").asText(),
        answer.required("sql").asText(),
        new Provenance(row.required(0).asLong(), row.required(1).asLong()),
        manifest.required("members").asInt(),
        covered,
        missing,
        json);
  }
}
