package org.muster.protocol.verification;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.io.IOException;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.muster.core.attestation.CheckedSteps;
import org.muster.core.attestation.Subject;
import org.muster.core.plan.Column;
import org.muster.core.query.Attestation;
import org.muster.core.query.Audience;
import org.muster.core.query.CoveredSite;
import org.muster.core.query.Decline;
import org.muster.core.query.Manifest;
import org.muster.core.query.MissingSite;
import org.muster.core.query.MissingSites;
import org.muster.core.query.Warning;
import org.muster.core.query.Warnings;
import org.muster.core.schema.Timestamps;

/**
 * An answer's text, read back into the values that were signed.
 *
 * @param checked what the text says of its checks. Answers from before release 0.4.0 say nothing
 * @param rows the bytes of that field, exactly as they stand in the text
 */
public record SignedAnswer(
    String id,
    Subject subject,
    List<Column> columns,
    Manifest manifest,
    ByteString rows,
    Optional<CheckedSteps> checked,
    List<Warning> warnings) {
  private static final ObjectMapper JSON =
      new ObjectMapper().enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION);

  /**
   * These bound all but the rows, which becomes a tree. They have room for 50,000 sites, or for
   * 7,000 that each list as many gaps as they may.
   */
  private static final int MOST_TOKENS = 1_000_000;

  private static final int MOST_BYTES = 32 << 20;

  /** For rows that bear no signatures. */
  public SignedAnswer(
      String id, Subject subject, List<Column> columns, Manifest manifest, ByteString rows) {
    this(id, subject, columns, manifest, rows, Optional.empty(), List.of());
  }

  public static SignedAnswer parse(ByteString text) throws IOException {
    ObjectNode fields = JSON.createObjectNode();
    ByteString rows = ByteString.EMPTY;
    try (Bounded parser = new Bounded(JSON.createParser(text.newInput()))) {
      parser.nextToken();
      while (parser.nextToken() == JsonToken.FIELD_NAME) {
        String name = parser.currentName();
        parser.nextToken();
        if (name.equals("rows")) {
          int start = (int) parser.currentTokenLocation().getByteOffset();
          parser.skipRows();
          rows = text.substring(start, (int) parser.currentLocation().getByteOffset());
        } else {
          fields.set(name, parser.readValueAsTree());
        }
      }
      if (parser.nextToken() != null) {
        throw new IOException("more text follows it");
      }
      Subject subject =
          new Subject(
              HexFormat.fromHexDigitsToLong(fields.required("query").asText()),
              fields.required("asked_by").asText(),
              Timestamps.parse(fields.required("as_of").asText()),
              fields.required("sql").asText(),
              lists(fields.path("lists")),
              Audience.of(
                  texts(fields.at("/sites/names")),
                  texts(fields.at("/sites/kinds")),
                  texts(fields.at("/sites/regions"))),
              fields.path("format").asInt(Subject.PARTLY_SIGNED));
      return new SignedAnswer(
          fields.required("id").asText(),
          subject,
          columns(fields.required("columns")),
          manifest(fields.required("manifest")),
          rows,
          Optional.ofNullable(fields.get("checked"))
              .map(
                  json ->
                      new CheckedSteps(
                          json.required("steps").asInt(), json.required("of").asInt())),
          warnings(fields.path("warnings")));
    } catch (IOException | IllegalArgumentException e) {
      String problem = String.valueOf(e.getMessage()).lines().findFirst().orElse("");
      throw new IOException("That is not an answer in JSON: " + problem, e);
    }
  }

  /** The covered sites that a seal of this answer stands for. */
  public List<CoveredSite> coveredBy(Attestation seal) {
    return seal.getCoversList().stream()
        .filter(place -> place >= 0 && place < manifest.getCoveredCount())
        .map(manifest::getCovered)
        .toList();
  }

  private static List<Warning> warnings(JsonNode json) {
    return json.valueStream()
        .map(
            warning -> Warnings.of(warning.path("code").asText(), warning.path("message").asText()))
        .toList();
  }

  /** The seals, and then the reducers' steps. */
  Stream<Attestation> allSteps() {
    return Stream.concat(manifest.getSealsList().stream(), manifest.getStepsList().stream());
  }

  /** Every site that the manifest lists, as covered or as missing. */
  public List<String> sites() {
    return Stream.concat(
            manifest.getCoveredList().stream().map(CoveredSite::getSite),
            manifest.getMissingList().stream().map(MissingSite::getSite))
        .toList();
  }

  private static List<Subject.UsedList> lists(JsonNode json) {
    return json.valueStream()
        .map(
            list ->
                new Subject.UsedList(
                    list.required("name").asText(),
                    list.required("rows").asInt(),
                    list.required("sha256").asText()))
        .toList();
  }

  private static List<String> texts(JsonNode json) {
    return json.valueStream().map(JsonNode::asText).toList();
  }

  private static List<Column> columns(JsonNode json) {
    return json.valueStream()
        .map(
            column ->
                Column.newBuilder()
                    .setName(column.path("name").asText())
                    .setTypeName(column.path("type").asText())
                    .build())
        .toList();
  }

  private static Manifest manifest(JsonNode json) {
    Manifest.Builder manifest = Manifest.newBuilder().setRoot(attestation(json.required("root")));
    json.required("covered").forEach(site -> manifest.addCovered(covered(site)));
    json.required("seals").forEach(seal -> manifest.addSeals(attestation(seal)));
    json.path("steps").forEach(step -> manifest.addSteps(attestation(step)));
    json.required("missing").forEach(site -> manifest.addMissing(missing(site)));
    if (json.path("members").asInt() != manifest.getCoveredCount() + manifest.getMissingCount()) {
      throw new IllegalArgumentException("its members are not its covered and missing sites");
    }
    return manifest.build();
  }

  private static MissingSite missing(JsonNode json) {
    Decline.Builder decline = Decline.newBuilder();
    // A later release may have more rules.
    decline.setRuleValue(
        Optional.ofNullable(
                Decline.Rule.getDescriptor()
                    .findValueByName(Ascii.toUpperCase(json.path("rule").asText())))
            .map(EnumValueDescriptor::getNumber)
            .orElse(-1));
    for (FieldDescriptor amount : Decline.getDescriptor().getFields()) {
      if (amount.getType() == FieldDescriptor.Type.INT64 && json.has(amount.getName())) {
        decline.setField(amount, json.path(amount.getName()).asLong());
      }
    }
    return MissingSites.of(
        json.required("site").asText(),
        constant(MissingSite.Reason.class, json.path("reason")),
        decline.build());
  }

  private static <E extends Enum<E>> E constant(Class<E> type, JsonNode name) {
    return Enum.valueOf(type, Ascii.toUpperCase(name.asText()));
  }

  private static CoveredSite covered(JsonNode json) {
    CoveredSite.Builder site =
        CoveredSite.newBuilder()
            .setSite(json.required("site").asText())
            .setSnapshot(ByteString.fromHex(json.required("snapshot").asText()))
            .setSequence(json.required("sequence").asLong())
            .setMasked(json.path("masked").asBoolean())
            .setHeldRecords(json.path("held_records").asLong());
    if (json.hasNonNull("oldest_record")) {
      site.setOldestRecordMillis(Timestamps.parse(json.path("oldest_record").asText()));
    }
    if (json.hasNonNull("newest_record")) {
      site.setNewestRecordMillis(Timestamps.parse(json.path("newest_record").asText()));
    }
    if (json.hasNonNull("retained_from")) {
      site.setRetainedFromMillis(Timestamps.parse(json.path("retained_from").asText()));
    }
    site.setNewestIsAhead(json.has("newest_timely_record"));
    if (json.hasNonNull("newest_timely_record")) {
      site.setNewestTimelyMillis(Timestamps.parse(json.path("newest_timely_record").asText()));
    }
    if (json.has("silence")) {
      site.setSilence(constant(CoveredSite.Silence.class, json.path("silence")));
    }
    json.path("gaps").forEach(gap -> site.addGaps(gap(gap)));
    json.path("late_records").forEach(gap -> site.addLateRecords(gap(gap)));
    return site.build();
  }

  private static CoveredSite.Gap gap(JsonNode json) {
    CoveredSite.Gap.Builder gap =
        CoveredSite.Gap.newBuilder()
            .setFromMillis(Timestamps.parse(json.required("from").asText()))
            .setToMillis(Timestamps.parse(json.required("to").asText()))
            .setCause(json.required("cause").asText());
    if (json.hasNonNull("records")) {
      gap.setRecords(json.path("records").asLong());
    }
    return gap.build();
  }

  private static Attestation attestation(JsonNode json) {
    Attestation.Builder attestation =
        Attestation.newBuilder()
            .setSite(json.required("site").asText())
            .setPublicKey(bytes(json.required("key")))
            .setSignature(bytes(json.required("signature")))
            .setEvidence(bytes(json.path("evidence")))
            .setInputs(bytes(json.path("inputs")))
            .setOutputs(bytes(json.path("outputs")))
            .setBasis(bytes(json.path("basis")))
            .setStage(json.path("stage").asInt())
            .setPartition(json.path("partition").asInt());
    json.path("covers").forEach(place -> attestation.addCovers(place.asInt()));
    json.path("checks").forEach(check -> attestation.addChecks(attestation(check)));
    return attestation.build();
  }

  private static ByteString bytes(JsonNode base64) {
    return ByteString.copyFrom(Base64.getDecoder().decode(base64.asText()));
  }

  /** Stops before a hostile root's text, which is small when packed, can fill the heap. */
  private static final class Bounded extends JsonParserDelegate {
    private int tokens;
    private long bytesOfRows;

    Bounded(JsonParser parser) {
      super(parser);
    }

    @Override
    public JsonToken nextToken() throws IOException {
      if (++tokens > MOST_TOKENS || currentLocation().getByteOffset() - bytesOfRows > MOST_BYTES) {
        throw new IOException("it is too large, apart from its rows");
      }
      return super.nextToken();
    }

    /** No row holds an object, all of whose names the parser would remember. */
    void skipRows() throws IOException {
      long start = currentLocation().getByteOffset();
      int depth = 0;
      do {
        JsonToken token = depth == 0 ? currentToken() : delegate.nextToken();
        if (token == JsonToken.START_OBJECT) {
          throw new IOException("its rows hold an object");
        }
        depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
      } while (depth > 0);
      bytesOfRows = currentLocation().getByteOffset() - start;
    }
  }
}
