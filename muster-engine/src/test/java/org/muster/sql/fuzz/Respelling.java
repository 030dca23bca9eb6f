package org.muster.sql.fuzz;

import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.SplittableRandom;
import org.muster.sql.syntax.Lexeme;

/** Writes a query as it might be after passing through a wiki, an editor or a formatter. */
final class Respelling {
  private static final List<String> BLANKS =
      List.of(
          "\u00a0",
          "\u2009\u200b",
          "\u3000",
          "\ufeff ",
          "\r\n\t",
          " /* it's\u00a0\"é\" */ ",
          " /* a /* nested */ $$ */ ",
          " -- 😀 don't\u202f\n");

  private Respelling() {}

  static String of(String sql, long seed) {
    Random random = new Random(new SplittableRandom(~seed).nextLong());
    StringBuilder text = new StringBuilder(random.nextBoolean() ? "\ufeff" : "");
    for (Lexeme lexeme : Lexeme.split(sql)) {
      String piece = lexeme.in(sql);
      boolean changes = random.nextInt(8) == 0;
      text.append(
          switch (lexeme.kind()) {
            case BLANK -> changes ? BLANKS.get(random.nextInt(BLANKS.size())) : piece;
            case WORD -> changes ? piece.toUpperCase(Locale.ROOT) : piece;
            default -> piece;
          });
    }
    return text.toString();
  }
}
