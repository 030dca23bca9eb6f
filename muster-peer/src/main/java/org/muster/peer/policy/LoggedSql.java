package org.muster.peer.policy;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.hash.Hashing;
import java.util.Iterator;
import java.util.Optional;
import org.muster.peer.audit.AuditFiles;
import org.muster.peer.audit.PackedSql;
import org.muster.sql.syntax.Lexeme;

/**
 * Fits a question's SQL into an audit entry. SQL that is too long first loses its comments and
 * spare spaces, and only then its end. A comment before it then gives the original's length and
 * hash. SQL that loses its end is also kept whole, once and compressed.
 */
final class LoggedSql {
  /** It bounds what one question takes of the log, and of memory when an hour of that is read. */
  static final int MOST_BYTES = 11_000;

  private static final long ALWAYS_FITTING_CHARACTERS = MOST_BYTES / AuditFiles.bytesOf("\0");

  private static final String CUT = " /* ... cut ... */";

  /** By the text's identity. Each of a question's entries needs the same, and on the loop. */
  private static final LoadingCache<String, String> SHORTENED =
      CacheBuilder.newBuilder()
          .weakKeys()
          .maximumSize(32)
          .build(CacheLoader.from(LoggedSql::shorten));

  private LoggedSql() {}

  /** The most bytes that {@link #of} gives. It is quick, however long the SQL. */
  static long bytesOf(String sql) {
    return sql.length() > MOST_BYTES ? MOST_BYTES : Math.min(MOST_BYTES, AuditFiles.bytesOf(sql));
  }

  static String of(String sql) {
    return fits(sql) ? sql : SHORTENED.getUnchecked(sql);
  }

  private static String shorten(String sql) {
    String note =
        "/* shortened from %d characters with SHA-256 %s */ "
            .formatted(sql.length(), Hashing.sha256().hashString(sql, UTF_8));
    String condensed = note + condensedStart(sql);
    return fits(condensed) ? condensed : start(condensed, MOST_BYTES - CUT.length()) + CUT;
  }

  /** All of the SQL, packed, if {@link #of} cuts it. */
  static Optional<String> packedIfCut(String sql) {
    return !fits(sql) && of(sql).endsWith(CUT)
        ? Optional.of(PackedSql.pack(sql))
        : Optional.empty();
  }

  /** It stops once it has more than an entry can take, since this runs on the peer's loop. */
  private static String condensedStart(String sql) {
    StringBuilder kept = new StringBuilder();
    boolean isAfterBlank = true;
    for (Iterator<Lexeme> pieces = Lexeme.iterate(sql);
        pieces.hasNext() && kept.length() <= MOST_BYTES; ) {
      Lexeme piece = pieces.next();
      boolean isBlank = piece.kind() == Lexeme.Kind.BLANK;
      if (!isBlank || !isAfterBlank) {
        kept.append(isBlank ? " " : piece.in(sql));
      }
      isAfterBlank = isBlank;
    }
    return kept.toString();
  }

  private static boolean fits(String text) {
    return text.length() <= ALWAYS_FITTING_CHARACTERS
        || (text.length() <= MOST_BYTES && AuditFiles.bytesOf(text) <= MOST_BYTES);
  }

  /** The longest run of whole characters at the start that takes no more than so many bytes. */
  private static String start(String text, long bytes) {
    int end = 0;
    for (long left = bytes; end < text.length(); ) {
      int next = text.offsetByCodePoints(end, 1);
      left -= AuditFiles.bytesOf(text.substring(end, next));
      if (left < 0) {
        break;
      }
      end = next;
    }
    return text.substring(0, end);
  }
}
