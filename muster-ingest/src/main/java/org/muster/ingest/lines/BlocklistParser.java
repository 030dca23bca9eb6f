package org.muster.ingest.lines;

import com.google.common.base.CharMatcher;
import java.util.Objects;
import org.muster.core.schema.BlockedNetwork;
import org.muster.core.schema.IpNetwork;
import org.muster.ingest.RecordSink;

/** Plain lists of addresses and networks, netsets, and DROP lists as text or as JSON lines. */
public final class BlocklistParser extends LineParser {
  private static final CharMatcher PADDING = CharMatcher.whitespace().or(CharMatcher.is('\uFEFF'));
  private static final CharMatcher COMMENT = CharMatcher.anyOf("#;");
  private static final CharMatcher END_OF_NETWORK = COMMENT.or(CharMatcher.anyOf(" \t,"));

  private final String listName;

  /** Makes a parser. The list's name becomes the reason of every entry that gives none. */
  public BlocklistParser(String listName) {
    this.listName = listName;
  }

  @Override
  void parse(String padded, RecordSink sink) {
    String line = PADDING.trimFrom(padded);
    if (line.startsWith("{")) {
      parseJson(Fields.of(Fields.jsonObject(line)), sink);
    } else if (!line.isEmpty() && !COMMENT.matches(line.charAt(0))) {
      int end = END_OF_NETWORK.indexIn(line);
      int comment = COMMENT.indexIn(line);
      String remark = comment < 0 ? "" : line.substring(comment + 1).strip();
      emit(end < 0 ? line : line.substring(0, end), remark.isEmpty() ? listName : remark, sink);
    }
  }

  private void parseJson(Fields fields, RecordSink sink) {
    if (Objects.equals(fields.find("type"), "metadata")) {
      sink.skipped();
    } else {
      emit(fields.text("cidr"), Objects.requireNonNullElse(fields.find("sblid"), listName), sink);
    }
  }

  private static void emit(String network, String reason, RecordSink sink) {
    sink.row(new BlockedNetwork(IpNetwork.parseMasking(network), reason, null));
  }
}
