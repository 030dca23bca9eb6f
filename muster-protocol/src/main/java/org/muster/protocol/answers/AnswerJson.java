package org.muster.protocol.answers;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.muster.core.attestation.CheckedSteps;
import org.muster.core.attestation.Subject;
import org.muster.core.plan.Column;
import org.muster.core.query.Attestation;
import org.muster.core.query.Audience;
import org.muster.core.query.CoveredSite;
import org.muster.core.query.Manifest;
import org.muster.core.query.MissingSite;
import org.muster.core.query.MissingSites;
import org.muster.core.query.Query;
import org.muster.core.query.Warning;
import org.muster.core.schema.Timestamps;

/** Writes an answer as clients see it, except for its ID, its salt and its asker's signature. */
public final class AnswerJson {
  private static final JsonFactory JSON = new JsonFactory();

  private AnswerJson() {}

  static ByteString write(Query query, Manifest manifest, ByteString rows) {
    return write(query, manifest, rows, true);
  }

  /** Writes rows that never leave their own site, and so bear no signatures. */
  public static ByteString writeUnsigned(Query query, CoveredSite snapshot, ByteString rows) {
    return write(query, Manifest.newBuilder().addCovered(snapshot).build(), rows, false);
  }

  private static ByteString write(
      Query query, Manifest manifest, ByteString rows, boolean isSigned) {
    ByteString.Output output = ByteString.newOutput(160 * manifest.getCoveredCount() + 2_048);
    int rowsAt;
    try (JsonGenerator json = JSON.createGenerator(output)) {
      json.writeStartObject();
      json.writeStringField("sql", query.getSql());
      json.writeStringField("as_of", Timestamps.format(query.getAsOfMillis()));
      json.writeStringField("query", HexFormat.of().toHexDigits(query.getKey()));
      json.writeStringField("asked_by", query.getAskingSite());
      Subject subject = Subject.of(query);
      if (isSigned) {
        json.writeNumberField("format", subject.format());
      }
      writeLists(subject.lists(), json);
      writeAudience(Audience.of(query), json);
      json.writeArrayFieldStart("columns");
      for (Column column : query.getPlan().getColumnsList()) {
        json.writeStartObject();
        json.writeStringField("name", column.getName());
        json.writeStringField("type", column.getTypeName());
        json.writeEndObject();
      }
      json.writeEndArray();
      json.writeFieldName("rows");
      // The rows are put in afterwards, so that they are not copied.
      json.writeRawValue("");
      json.flush();
      rowsAt = output.size();
      json.writeArrayFieldStart("warnings");
      for (Warning warning : AnswerWarnings.of(query, manifest)) {
        json.writeStartObject();
        json.writeStringField("code", warning.getCode());
        json.writeStringField("message", warning.getMessage());
        json.writeEndObject();
      }
      json.writeEndArray();
      if (isSigned) {
        CheckedSteps checked = CheckedSteps.of(manifest);
        json.writeObjectFieldStart("checked");
        json.writeNumberField("steps", checked.steps());
        json.writeNumberField("of", checked.of());
        json.writeEndObject();
      }
      json.writeObjectFieldStart("manifest");
      writeSites(manifest, query.getEarlierTickMillis() != 0, json);
      if (isSigned) {
        writeSignatures(manifest, json);
      }
      json.writeEndObject();
      json.writeEndObject();
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    ByteString rest = output.toByteString();
    return rest.substring(0, rowsAt).concat(rows).concat(rest.substring(rowsAt));
  }

  private static void writeAudience(Audience audience, JsonGenerator json) throws IOException {
    if (audience.isAll()) {
      return;
    }
    json.writeObjectFieldStart("sites");
    for (var list : audience.lists().entrySet()) {
      json.writeFieldName(list.getKey());
      json.writeArray(list.getValue().toArray(String[]::new), 0, list.getValue().size());
    }
    json.writeEndObject();
  }

  private static void writeGaps(String name, List<CoveredSite.Gap> gaps, JsonGenerator json)
      throws IOException {

    json.writeArrayFieldStart(name);
    for (CoveredSite.Gap gap : gaps) {
      json.writeStartObject();
      json.writeStringField("from", Timestamps.format(gap.getFromMillis()));
      json.writeStringField("to", Timestamps.format(gap.getToMillis()));
      json.writeStringField("cause", gap.getCause());
      if (gap.hasRecords()) {
        json.writeNumberField("records", gap.getRecords());
      }
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private static void writeLists(List<Subject.UsedList> lists, JsonGenerator json)
      throws IOException {
    if (lists.isEmpty()) {
      return;
    }
    json.writeArrayFieldStart("lists");
    for (Subject.UsedList list : lists) {
      json.writeStartObject();
      json.writeStringField("name", list.name());
      json.writeNumberField("rows", list.rows());
      json.writeStringField("sha256", list.sha256());
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private static void writeSites(Manifest manifest, boolean isTick, JsonGenerator json)
      throws IOException {
    json.writeNumberField("members", manifest.getCoveredCount() + manifest.getMissingCount());
    json.writeArrayFieldStart("covered");
    for (CoveredSite site : manifest.getCoveredList()) {
      json.writeStartObject();
      json.writeStringField("site", site.getSite());
      json.writeStringField("snapshot", HexFormat.of().formatHex(site.getSnapshot().toByteArray()));
      json.writeNumberField("sequence", site.getSequence());
      json.writeStringField(
          "oldest_record",
          site.hasOldestRecordMillis() ? Timestamps.format(site.getOldestRecordMillis()) : null);
      json.writeStringField(
          "newest_record",
          site.hasNewestRecordMillis() ? Timestamps.format(site.getNewestRecordMillis()) : null);
      json.writeStringField(
          "retained_from",
          site.hasRetainedFromMillis() ? Timestamps.format(site.getRetainedFromMillis()) : null);
      if (site.getNewestIsAhead()) {
        json.writeStringField(
            "newest_timely_record",
            site.hasNewestTimelyMillis() ? Timestamps.format(site.getNewestTimelyMillis()) : null);
      }
      if (site.getSilence() != CoveredSite.Silence.NONE_KNOWN) {
        json.writeStringField("silence", MissingSites.nameOf(site.getSilence()));
      }
      if (site.getMasked()) {
        json.writeBooleanField("masked", true);
      }
      if (site.getHeldRecords() != 0) {
        json.writeNumberField("held_records", site.getHeldRecords());
      }
      if (site.getGapsCount() > 0) {
        writeGaps("gaps", site.getGapsList(), json);
      }
      if (isTick || site.getLateRecordsCount() > 0) {
        writeGaps("late_records", site.getLateRecordsList(), json);
      }
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeArrayFieldStart("missing");
    for (MissingSite site : manifest.getMissingList()) {
      json.writeStartObject();
      for (Map.Entry<String, Object> field : MissingSites.fields(site).entrySet()) {
        json.writeObjectField(field.getKey(), field.getValue());
      }
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private static void writeSignatures(Manifest manifest, JsonGenerator json) throws IOException {
    json.writeArrayFieldStart("seals");
    for (Attestation seal : manifest.getSealsList()) {
      write(seal, json);
    }
    json.writeEndArray();
    json.writeArrayFieldStart("steps");
    for (Attestation step : manifest.getStepsList()) {
      write(step, json);
    }
    json.writeEndArray();
    json.writeFieldName("root");
    write(manifest.getRoot(), json);
  }

  private static void write(Attestation attestation, JsonGenerator json) throws IOException {
    json.writeStartObject();
    json.writeStringField("site", attestation.getSite());
    json.writeBinaryField("key", attestation.getPublicKey().toByteArray());
    json.writeBinaryField("signature", attestation.getSignature().toByteArray());
    if (!attestation.getEvidence().isEmpty()) {
      json.writeBinaryField("evidence", attestation.getEvidence().toByteArray());
      json.writeFieldName("covers");
      json.writeArray(Ints.toArray(attestation.getCoversList()), 0, attestation.getCoversCount());
    }
    if (!attestation.getInputs().isEmpty()) {
      json.writeNumberField("stage", attestation.getStage());
      json.writeNumberField("partition", attestation.getPartition());
      json.writeBinaryField("inputs", attestation.getInputs().toByteArray());
    }
    if (!attestation.getOutputs().isEmpty()) {
      json.writeBinaryField("outputs", attestation.getOutputs().toByteArray());
    }
    if (!attestation.getBasis().isEmpty()) {
      json.writeBinaryField("basis", attestation.getBasis().toByteArray());
      json.writeArrayFieldStart("checks");
      for (Attestation check : attestation.getChecksList()) {
        write(check, json);
      }
      json.writeEndArray();
    }
    json.writeEndObject();
  }
}
