package org.muster.peer.api;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.muster.client.lists.Tlp;
import org.muster.core.memory.HeapAccounts;
import org.muster.core.plan.ListEncoding;
import org.muster.core.runtime.Interruption;
import org.muster.sql.lists.AttachedList;
import org.muster.sql.lists.Attachments;

/**
 * Reads the {@code tables} of a question. A client sends its list with every question, so the
 * encoded list is remembered by the hash of its JSON. Methods throw {@link
 * IllegalArgumentException} with a sentence for the analyst.
 */
final class ListReader {
  private static final String SHAPE =
      "Write \"tables\": {\"NAME\": {\"columns\": [{\"name\": ..., \"type\": ...}], \"rows\": [[...]]}}.";

  private static final String TOO_MANY_VALUES =
      String.format(
          Locale.ROOT,
          "\"%%s\" has more than %,d values, which is all that this peer takes.",
          LargeRequests.MOST_VALUES);

  private record Key(String name, HashCode json) {}

  /** A list, and who may see it. */
  record Given(AttachedList list, Tlp tlp) {}

  private static final Cache<Key, Given> RECENT =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .expireAfterAccess(Duration.ofMinutes(20))
          .maximumWeight(HeapAccounts.OF_THIS_PROCESS.fitted(ListEncoding.MOST_BYTES))
          .<Key, Given>weigher((_, given) -> Math.max(16 << 10, given.list().content().size()))
          .build();

  private ListReader() {}

  /** The parser reads the body, and is at the start of the field's value. It is left at the end. */
  static List<Given> read(JsonParser parser, byte[] body) throws IOException {
    if (parser.currentToken() == JsonToken.VALUE_NULL) {
      return List.of();
    }
    checkArgument(parser.currentToken() == JsonToken.START_OBJECT, SHAPE);
    List<Given> lists = new ArrayList<>();
    while (parser.nextToken() == JsonToken.FIELD_NAME) {
      String name = parser.currentName();
      checkArgument(parser.nextToken() == JsonToken.START_OBJECT, SHAPE);
      int start = (int) parser.currentTokenLocation().getByteOffset();
      checkArgument(start >= 0, "A body with tables must be in UTF-8.");
      parser.skipChildren();
      int length = (int) parser.currentLocation().getByteOffset() - start;
      Key key = new Key(name, Hashing.sha256().hashBytes(body, start, length));
      Given list = RECENT.getIfPresent(key);
      if (list == null) {
        try (JsonParser table = Replies.JSON.createParser(body, start, length)) {
          list = readList(name, table);
        }
        RECENT.put(key, list);
      }
      lists.add(list);
      Attachments.check(Lists.transform(lists, Given::list));
    }
    return List.copyOf(lists);
  }

  private static Given readList(String name, JsonParser parser) throws IOException {
    List<AttachedList.Column> columns = null;
    List<List<@Nullable String>> rows = null;
    Tlp tlp = Tlp.CLEAR;
    parser.nextToken();
    while (parser.nextToken() == JsonToken.FIELD_NAME) {
      String field = parser.currentName();
      if (field.equals("tlp")) {
        tlp = Tlp.named(String.valueOf(parser.nextTextValue()));
        continue;
      }
      checkArgument(parser.nextToken() == JsonToken.START_ARRAY, SHAPE);
      switch (field) {
        case "columns" -> columns = readColumns(parser);
        case "rows" -> rows = readRows(name, parser);
        default -> throw new IllegalArgumentException(SHAPE);
      }
    }
    if (columns == null || rows == null) {
      throw new IllegalArgumentException(SHAPE);
    }
    return new Given(AttachedList.of(name, columns, rows), tlp);
  }

  private static List<AttachedList.Column> readColumns(JsonParser parser) throws IOException {
    List<AttachedList.Column> columns = new ArrayList<>();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      checkArgument(parser.currentToken() == JsonToken.START_OBJECT, SHAPE);
      checkArgument(
          columns.size() < AttachedList.MOST_COLUMNS,
          "A list may have %s columns.",
          AttachedList.MOST_COLUMNS);
      columns.add(readColumn(parser));
    }
    return columns;
  }

  private static AttachedList.Column readColumn(JsonParser parser) throws IOException {
    String name = null;
    String type = null;
    while (parser.nextToken() == JsonToken.FIELD_NAME) {
      String field = parser.currentName();
      String text = parser.nextTextValue();
      name = field.equals("name") ? text : name;
      type = field.equals("type") ? text : type;
      parser.skipChildren();
    }
    if (name == null || type == null) {
      throw new IllegalArgumentException(SHAPE);
    }
    return new AttachedList.Column(name, type);
  }

  /** A number is kept as it was written, so that it loses no digit. */
  private static List<List<@Nullable String>> readRows(String name, JsonParser parser)
      throws IOException {
    List<List<@Nullable String>> rows = new ArrayList<>();
    int values = 0;
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      checkArgument(parser.currentToken() == JsonToken.START_ARRAY, SHAPE);
      List<@Nullable String> row = new ArrayList<>(1);
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        checkArgument(parser.currentToken().isScalarValue(), SHAPE);
        checkArgument(++values <= LargeRequests.MOST_VALUES, TOO_MANY_VALUES, name);
        row.add(parser.currentToken() == JsonToken.VALUE_NULL ? null : parser.getText());
      }
      Interruption.check();
      rows.add(row);
      checkArgument(
          rows.size() <= ListEncoding.MOST_ROWS, "\"%s\" has more than 100,000 rows.", name);
    }
    return rows;
  }
}
