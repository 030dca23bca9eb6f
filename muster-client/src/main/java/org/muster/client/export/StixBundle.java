package org.muster.client.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.Writer;
import java.nio.ByteBuffer;
import java.util.UUID;
import org.muster.client.Answer;
import org.muster.core.schema.IpNetwork;

/**
 * Writes indicators as a STIX 2.1 bundle: the pact as an identity, one indicator for each address
 * or network, and a report that ties them together. It uses only standard properties.
 *
 * <p>Every object refers to the answer and gives its coverage, because platforms take bundles
 * apart. The SQL is left out, since it may list indicators that the analyst has not chosen to
 * share.
 */
final class StixBundle {
  private static final JsonFactory JSON =
      JsonFactory.builder().disable(StreamWriteFeature.AUTO_CLOSE_TARGET).build();

  private final Indicators indicators;
  private final Answer answer;
  private final String author;

  StixBundle(Indicators indicators) {
    this.indicators = indicators;
    this.answer = indicators.answer();
    this.author = id("identity", "");
  }

  void write(Writer out) throws IOException {
    try (JsonGenerator json = JSON.createGenerator(out)) {
      json.writeStartObject();
      json.writeStringField("type", "bundle");
      json.writeStringField("id", id("bundle", ""));
      json.writeArrayFieldStart("objects");
      writeIdentity(json);
      for (IpNetwork network : indicators.networks()) {
        writeIndicator(json, network);
      }
      writeReport(json);
      json.writeEndArray();
      json.writeEndObject();
    }
    out.append('\n');
  }

  private void writeIdentity(JsonGenerator json) throws IOException {
    begin(json, "identity", author, "Muster pact");
    json.writeStringField("identity_class", "group");
    json.writeEndObject();
  }

  private void writeIndicator(JsonGenerator json, IpNetwork network) throws IOException {
    String value = Indicators.text(network);
    begin(json, "indicator", id("indicator", value), value);
    json.writeStringField("created_by_ref", author);
    json.writeStringField("description", "Found in the column " + indicators.column() + ".");
    writeOneOf(json, "indicator_types", "anomalous-activity");
    json.writeStringField("pattern_type", "stix");
    json.writeStringField(
        "pattern",
        "[%s-addr:value %s '%s']"
            .formatted(
                network.address().width() == 32 ? "ipv4" : "ipv6",
                value.contains("/") ? "ISSUBSET" : "=",
                value));
    json.writeStringField("valid_from", answer.asOf());
    json.writeEndObject();
  }

  private void writeReport(JsonGenerator json) throws IOException {
    begin(json, "report", id("report", ""), "Muster answer " + answer.name());
    json.writeStringField("created_by_ref", author);
    json.writeStringField("description", String.join(" ", indicators.provenance()));
    writeOneOf(json, "report_types", "indicator");
    json.writeStringField("published", answer.asOf());
    json.writeArrayFieldStart("object_refs");
    // STIX forbids an empty list, and an answer may have no rows.
    json.writeString(author);
    for (IpNetwork network : indicators.networks()) {
      json.writeString(id("indicator", Indicators.text(network)));
    }
    json.writeEndArray();
    json.writeEndObject();
  }

  /** Opens an object, and writes the properties that all three kinds have. */
  private void begin(JsonGenerator json, String type, String id, String name) throws IOException {
    json.writeStartObject();
    json.writeStringField("type", type);
    json.writeStringField("spec_version", "2.1");
    json.writeStringField("id", id);
    json.writeStringField("created", answer.asOf());
    json.writeStringField("modified", answer.asOf());
    json.writeStringField("name", name);
    json.writeArrayFieldStart("external_references");
    json.writeStartObject();
    json.writeStringField("source_name", "muster");
    json.writeStringField("external_id", answer.name());
    json.writeStringField("description", "Covers " + indicators.coverage() + ".");
    json.writeEndObject();
    json.writeEndArray();
  }

  private static void writeOneOf(JsonGenerator json, String list, String item) throws IOException {
    json.writeArrayFieldStart(list);
    json.writeString(item);
    json.writeEndArray();
  }

  /**
   * Makes an object's ID. STIX asks for a random UUID (version 4). Its bits come from the answer's
   * ID, which is random, so that importing an answer twice makes no duplicates.
   */
  private String id(String type, String value) {
    String seed = String.join("\n", answer.name(), indicators.column(), type, value);
    ByteBuffer bits = ByteBuffer.wrap(Hashing.sha256().hashString(seed, UTF_8).asBytes());
    long withVersion = (bits.getLong() & ~0xf000L) | 0x4000L;
    long withVariant = (bits.getLong() >>> 2) | Long.MIN_VALUE;
    return type + "--" + new UUID(withVersion, withVariant);
  }
}
