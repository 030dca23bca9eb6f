package org.muster.peer.api;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.collect.AbstractIterator;
import com.google.common.io.ByteSource;
import java.io.CharConversionException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Table;
import org.muster.core.schema.Row;
import org.muster.core.schema.RowText;
import org.muster.core.schema.Timestamps;
import org.muster.store.errors.BadRowException;

/**
 * The rows of a batch of JSON lines, parsed as they are asked for. A bad one ends in a {@link
 * BadRowException}.
 */
final class JsonLineRows extends AbstractIterator<Row> {
  static final String MEDIA_TYPE = "application/x-ndjson";

  private final Table table;
  private final JsonParser parser;

  JsonLineRows(Table table, ByteSource body) {
    this.table = table;
    try {
      parser = Replies.JSON.createParser(body.openStream());
    } catch (CharConversionException e) {
      throw new BadRowException(1, e.getMessage());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  protected @Nullable Row computeNext() {
    try {
      return parser.nextToken() == null ? endOfData() : readObject();
    } catch (JsonProcessingException e) {
      throw new BadRowException(parser.currentLocation().getLineNr(), e.getOriginalMessage());
    } catch (IllegalArgumentException | CharConversionException e) {
      throw new BadRowException(parser.currentLocation().getLineNr(), e.getMessage());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Row readObject() throws IOException {
    checkArgument(parser.isExpectedStartObjectToken(), "not a JSON object");
    int columns = RowText.header(table).size();
    List<String> names = new ArrayList<>();
    List<String> values = new ArrayList<>();
    for (String name = parser.nextFieldName();
        name != null && names.size() <= columns;
        name = parser.nextFieldName()) {
      JsonToken value = parser.nextToken();
      checkArgument(value.isScalarValue(), "a value is an array or an object");
      names.add(name);
      values.add(value == JsonToken.VALUE_NULL ? "" : parser.getText());
    }
    checkArgument(!names.contains(""), "a key is empty");
    return new RowText(table, names).parse(values, Timestamps::parse);
  }
}
