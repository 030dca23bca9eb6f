package org.muster.peer.api;

import static com.google.common.base.Preconditions.checkArgument;
import static org.muster.peer.api.Questions.DEFAULT_DEADLINE_MILLIS;
import static org.muster.peer.api.Questions.DEFAULT_MIN_COVERAGE;
import static org.muster.peer.api.Questions.MAX_DEADLINE_MILLIS;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.muster.core.query.Audience;
import org.muster.core.query.Terms;
import org.muster.core.schema.Timestamps;
import org.muster.peer.api.Questions.Question;
import org.muster.peer.http.HttpException;
import org.muster.sql.lists.AttachedList;

/** Reads the body of {@code POST /v1/queries}. */
public final class QuestionReader {

  private static final List<String> FIELDS =
      List.of(
          "sql",
          "min_coverage",
          "deadline_ms",
          "as_of",
          "until_as_of",
          "require_sites",
          "max_lag_ms",
          "checks",
          "tables",
          "local",
          "sites",
          "parameters");

  /**
   * Of a request without its tables. Like the parser's limit, it has room for 10,000 IPv6
   * indicators with a label each.
   */
  public static final int MAX_QUESTION_BYTES = 1 << 20;

  /** Keeps no names, and no long values. */
  private static final JsonFactory SKIMMER =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .disable(StreamReadFeature.AUTO_CLOSE_SOURCE)
          .streamReadConstraints(StreamReadConstraints.builder().maxStringLength(1 << 16).build())
          .build();

  private final JsonNode body;

  private final List<AttachedList> lists;

  private QuestionReader(JsonNode body, List<AttachedList> lists) {
    this.lists = lists;
    this.body = body;
  }

  /** A question, and the text from which its SQL was made. */
  record Read(Question question, QuestionParameters.Bound text) {}

  static Read read(Routes.Call call) throws HttpException, IOException {
    return call.exchange().readJson(body -> readWithText(call.caller().name(), body));
  }

  public static Question read(String analyst, InputStream input) throws HttpException, IOException {
    return readWithText(analyst, input).question();
  }

  private static Read readWithText(String analyst, InputStream input)
      throws HttpException, IOException {
    byte[] bytes = input.readAllBytes();
    try (JsonParser parser = Replies.JSON.createParser(bytes)) {
      checkSize(bytes);
      ObjectNode fields = Replies.JSON.createObjectNode();
      List<ListReader.Given> lists = List.of();
      boolean isObject = parser.nextToken() == JsonToken.START_OBJECT;
      while (isObject && parser.nextToken() == JsonToken.FIELD_NAME) {
        String field = parser.currentName();
        if (fields.has(field)) {
          throw invalid("The field \"" + field + "\" is given twice.");
        }
        parser.nextToken();
        if (field.equals("tables")) {
          lists = ListReader.read(parser, bytes);
          fields.putNull(field);
        } else {
          fields.set(field, parser.readValueAsTree());
        }
      }
      if (isObject && parser.nextToken() != null) {
        throw invalid("The body must be one JSON object, with nothing after it.");
      }
      Read read =
          new QuestionReader(fields, lists.stream().map(ListReader.Given::list).toList())
              .question(analyst);
      for (ListReader.Given given : lists) {
        checkMayShow(given, read.question());
      }
      return read;
    } catch (JacksonException malformed) {
      throw invalid("The body is not JSON: " + malformed.getOriginalMessage());
    } catch (IllegalArgumentException unusable) {
      throw invalid(String.valueOf(unusable.getMessage()));
    }
  }

  /** A shell sends its lists with every question, but only those that are read leave this peer. */
  private static void checkMayShow(ListReader.Given given, Question question) throws HttpException {
    String name = given.list().reference().getName();
    Optional<String> objection = given.tlp().objection(name, Audience.of(question.terms()));
    if (objection.isPresent()
        && !question.isLocal()
        && Ascii.toLowerCase(question.sql()).contains(name)) {
      throw invalid(objection.get());
    }
  }

  /** Finds a body's deadline without holding its lists. Its faults are left to {@link #read}. */
  static Duration deadlineIn(InputStream input) throws IOException {
    long millis = 0;
    try (JsonParser parser = SKIMMER.createParser(input)) {
      boolean isObject = parser.nextToken() == JsonToken.START_OBJECT;
      while (isObject && millis == 0 && parser.nextToken() == JsonToken.FIELD_NAME) {
        boolean isDeadline = parser.currentName().equals("deadline_ms");
        parser.nextToken();
        millis = isDeadline ? parser.getValueAsLong() : 0;
        parser.skipChildren();
      }
    } catch (JacksonException malformed) {
      millis = 0;
    }
    return Duration.ofMillis(
        millis < 1 || millis > MAX_DEADLINE_MILLIS ? DEFAULT_DEADLINE_MILLIS : millis);
  }

  /** Measures the fields before any is read, since a tree takes forty times its text's size. */
  private static void checkSize(byte[] body) throws HttpException, IOException {
    try (JsonParser parser = Replies.JSON.createParser(body)) {
      long bytesOfTables = 0;
      boolean isObject = parser.nextToken() == JsonToken.START_OBJECT;
      while (isObject && parser.nextToken() == JsonToken.FIELD_NAME) {
        boolean isTables = parser.currentName().equals("tables");
        parser.nextToken();
        long start = parser.currentLocation().getByteOffset();
        parser.skipChildren();
        bytesOfTables += isTables ? parser.currentLocation().getByteOffset() - start : 0;
      }
      if (body.length - bytesOfTables > MAX_QUESTION_BYTES) {
        throw tooLarge();
      }
    }
  }

  public static HttpException tooLarge() {
    return new HttpException(
        413,
        "too_large",
        "A question may have 1,048,576 bytes at most, apart from its tables. Attach a long list as a table.");
  }

  private Read question(String analyst) throws HttpException {
    if (!body.path("sql").isTextual()) {
      throw invalid("The body must be a JSON object with the question's text in \"sql\".");
    }
    // Unknown fields are rejected, so that a misspelt min_coverage cannot silently become the
    // default.
    for (String field : (Iterable<String>) body::fieldNames) {
      if (!FIELDS.contains(field)) {
        throw invalid(
            "There is no field \"" + field + "\". Use " + String.join(", ", FIELDS) + ".");
      }
    }
    Terms.Builder terms =
        Terms.newBuilder()
            .setMinCoverage(minCoverage())
            .setDeadlineMillis(
                body.hasNonNull("deadline_ms")
                    ? millis("deadline_ms", 1, MAX_DEADLINE_MILLIS)
                    : DEFAULT_DEADLINE_MILLIS)
            .addAllRequireSites(requiredSites());
    if (body.hasNonNull("max_lag_ms")) {
      terms.setMaxLagMillis(millis("max_lag_ms", 0, 1L << 53));
    }
    if (body.hasNonNull("checks") && !body.path("checks").asText().equals("all")) {
      throw invalid("checks must be \"all\", or be left out.");
    }
    terms.setAllChecked(body.hasNonNull("checks"));
    String sql = body.path("sql").asText();
    QuestionParameters.Bound text =
        body.hasNonNull("parameters")
            ? QuestionParameters.bind(sql, body.path("parameters"))
            : QuestionParameters.none(sql);
    Question question =
        new Question(
            analyst,
            text.sql(),
            asOfMillis(),
            audience().address(terms.build()),
            lists,
            isOn("local"));
    return new Read(isOn("until_as_of") ? question.untilAsOf() : question, text);
  }

  private Audience audience() throws HttpException {
    if (!body.hasNonNull("sites")) {
      return Audience.ALL;
    }
    JsonNode sites = body.path("sites");
    if (!sites.isObject()
        || !sites
            .propertyStream()
            .map(Map.Entry::getKey)
            .allMatch(Set.of("names", "kinds", "regions")::contains)) {
      throw invalid("sites must be an object with any of names, kinds and regions.");
    }
    Audience audience = Audience.of(addressed("names"), addressed("kinds"), addressed("regions"));
    if (isOn("local") && !audience.isAll()) {
      throw invalid("A local question is for this site alone, so it cannot have sites.");
    }
    return audience;
  }

  /** An empty list matches no site, and must not be taken for one that was not given. */
  private List<String> addressed(String field) throws HttpException {
    JsonNode list = body.path("sites").path(field);
    if (body.path("sites").hasNonNull(field) && (!isArrayOfTexts(list) || list.isEmpty())) {
      throw invalid("sites." + field + " must be an array of at least one text.");
    }
    return list.valueStream().map(JsonNode::asText).toList();
  }

  private static boolean isArrayOfTexts(JsonNode value) {
    return value.isArray() && value.valueStream().allMatch(JsonNode::isTextual);
  }

  private boolean isOn(String field) throws HttpException {
    if (body.hasNonNull(field) && !body.path(field).isBoolean()) {
      throw invalid(field + " must be true or false.");
    }
    return body.path(field).asBoolean();
  }

  private double minCoverage() throws HttpException {
    if (!body.hasNonNull("min_coverage")) {
      return DEFAULT_MIN_COVERAGE;
    }
    JsonNode share = body.path("min_coverage");
    if (!share.isNumber() || share.asDouble() < 0 || share.asDouble() > 1) {
      throw invalid("min_coverage must be a number from 0 to 1, such as 0.9.");
    }
    return share.asDouble();
  }

  private long millis(String field, long least, long most) throws HttpException {
    JsonNode value = body.path(field);
    if (!value.isNumber() || value.asDouble() < least || value.asDouble() > most) {
      throw invalid(
          "%s must be a number of milliseconds from %d to %d.".formatted(field, least, most));
    }
    return value.asLong();
  }

  private List<String> requiredSites() throws HttpException {
    JsonNode sites = body.path("require_sites");
    if (body.hasNonNull("require_sites") && !isArrayOfTexts(sites)) {
      throw invalid("require_sites must be an array of sites' names.");
    }
    return sites.valueStream().map(JsonNode::asText).toList();
  }

  private long asOfMillis() throws HttpException {
    if (!body.hasNonNull("as_of")) {
      return System.currentTimeMillis();
    }
    try {
      long millis = Timestamps.parse(body.path("as_of").asText());
      checkArgument(millis >= Timestamps.MIN_MILLIS && millis <= Timestamps.MAX_MILLIS);
      return millis;
    } catch (IllegalArgumentException malformed) {
      throw invalid("as_of must be a time in ISO 8601, such as 2027-01-04T13:00:00.000Z.");
    }
  }

  private static HttpException invalid(String message) {
    return new HttpException(400, "invalid_query", message);
  }
}
