package org.muster.sql.functions;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.muster.core.plan.Call.Operator;
import org.muster.sql.syntax.Rejection;
import org.muster.sql.tree.Apply;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.typing.Arithmetic;
import org.muster.sql.typing.Conversions;
import org.muster.sql.typing.ExplicitCasts;

/** Functions on text. */
final class TextFunctions {
  // Under the collation C, only ASCII letters have a case.
  private static final Constant LOWER = Constant.text("abcdefghijklmnopqrstuvwxyz");
  private static final Constant UPPER = Constant.text("ABCDEFGHIJKLMNOPQRSTUVWXYZ");
  private static final Constant EMPTY = Constant.text("");
  private static final Constant ONE = Constant.integer(1);
  private static final int MAX_PADDING = 1000;

  private TextFunctions() {}

  static void addTo(Functions functions) {
    functions.add("||", 2, TextFunctions::append);
    functions.add(
        "concat",
        1,
        100,
        call ->
            text(
                Operator.CONCAT,
                call.terms().stream().map(term -> Terms.coalesce(shown(term), EMPTY)).toList()));
    functions.add("concat_ws", 2, 100, TextFunctions::concatWithSeparator);
    functions.add("length char_length character_length", 1, call -> length(call.text(0)));
    functions.add(
        "octet_length", 1, call -> Apply.of(Operator.BYTE_LENGTH, SqlType.INTEGER, call.text(0)));
    functions.add("ascii", 1, call -> Apply.of(Operator.CODE_POINT, SqlType.INTEGER, call.text(0)));
    functions.add("chr", 1, call -> text(Operator.CHARACTER, List.of(call.integer(0))));
    functions.add(
        "repeat", 2, call -> Terms.compute(Operator.REPEAT, call.text(0), call.integer(1)));
    functions.add("format", 1, 100, TextFunctions::format);
    functions.add("lower", 1, call -> lower(call.text(0)));
    functions.add(
        "upper", 1, call -> Terms.compute(Operator.TRANSLATE, call.text(0), LOWER, UPPER));
    functions.add("translate", 3, call -> onTexts(Operator.TRANSLATE, call));
    functions.add("replace", 3, call -> onTexts(Operator.REPLACE, call));
    functions.add("reverse", 1, call -> onTexts(Operator.REVERSE, call));
    functions.add("initcap", 1, call -> onTexts(Operator.CAPITALISE, call));
    functions.add("md5", 1, call -> onTexts(Operator.MD5, call));
    functions.add("substring substr", 2, 3, TextFunctions::substring);
    functions.add("position strpos", 2, call -> position(call.text(0), call.text(1)));
    functions.add(
        "starts_with ^@",
        2,
        call -> Terms.test(Operator.EQUAL, position(call.text(0), call.text(1)), ONE));
    functions.add("left", 2, call -> Terms.compute(Operator.LEFT, call.text(0), call.integer(1)));
    functions.add("right", 2, call -> Terms.compute(Operator.RIGHT, call.text(0), call.integer(1)));
    functions.add(
        "ltrim", 1, 2, call -> Terms.compute(Operator.TRIM_LEFT, call.text(0), spaceOr(call, 1)));
    functions.add(
        "rtrim", 1, 2, call -> Terms.compute(Operator.TRIM_RIGHT, call.text(0), spaceOr(call, 1)));
    functions.add(
        "trim btrim",
        1,
        2,
        call ->
            Terms.compute(
                Operator.TRIM_LEFT,
                Terms.compute(Operator.TRIM_RIGHT, call.text(0), spaceOr(call, 1)),
                spaceOr(call, 1)));
    functions.add("lpad", 2, 3, call -> pad(Operator.PAD_LEFT, call));
    functions.add("rpad", 2, 3, call -> pad(Operator.PAD_RIGHT, call));
    functions.add(
        "split_part",
        3,
        call -> Terms.compute(Operator.SPLIT_PART, call.text(0), call.text(1), call.integer(2)));
    functions.add(
        "to_hex",
        1,
        call -> {
          Term number = call.as(0, SqlType.BIGINT);
          boolean narrow = call.get(0).type().equals(SqlType.INTEGER);
          return text(
              Operator.TO_HEX,
              List.of(
                  narrow
                      ? Terms.compute(Operator.BIT_AND, number, Constant.bigint(0xffff_ffffL))
                      : number));
        });
  }

  static Term lower(Term text) {
    return Terms.compute(Operator.TRANSLATE, text, UPPER, LOWER);
  }

  private static Term append(Arguments call) {
    List<Term> parts = new ArrayList<>();
    for (Term operand : call.terms()) {
      parts.addAll(
          operand.is(Operator.CONCAT)
              ? operand.argumentsOf(Operator.CONCAT)
              : List.of(ExplicitCasts.cast(operand, SqlType.TEXT)));
    }
    return text(Operator.CONCAT, parts);
  }

  private static Term concatWithSeparator(Arguments call) {
    Term separator = call.text(0);
    List<Term> parts =
        call.terms().stream()
            .skip(1)
            .map(
                term ->
                    Terms.coalesce(text(Operator.CONCAT, List.of(separator, shown(term))), EMPTY))
            .toList();
    return from(text(Operator.CONCAT, parts), Arithmetic.add(length(separator), ONE));
  }

  private static Term format(Arguments call) {
    List<String> pieces =
        Splitter.on("%s").splitToList(call.constantText(0, "%s".repeat(call.size() - 1)));
    if (pieces.size() != call.size()
        || pieces.stream().anyMatch(piece -> piece.replace("%%", "").contains("%"))) {
      throw new Rejection("format supports only the specifier s, once for each argument");
    }
    List<Term> parts = new ArrayList<>();
    for (int i = 0; i < pieces.size(); i++) {
      if (i > 0) {
        parts.add(Terms.coalesce(shown(call.get(i)), EMPTY));
      }
      parts.add(Constant.text(pieces.get(i).replace("%%", "%")));
    }
    return text(Operator.CONCAT, parts);
  }

  /** As PostgreSQL prints the value, which for two types is not what a cast gives. */
  private static Term shown(Term term) {
    return switch (term.type().kind()) {
      case INET, PREFIXED -> Terms.inetText(term);
      case BOOLEAN -> Terms.compute(Operator.LEFT, Terms.cast(term, SqlType.TEXT), ONE);
      default -> ExplicitCasts.cast(term, SqlType.TEXT);
    };
  }

  /** Positions before the first character count toward the length, but hold nothing. */
  private static Term substring(Arguments call) {
    boolean takesPattern =
        call.function().equals("substring")
            && call.terms().stream()
                .allMatch(term -> Conversions.settle(term).type().equals(SqlType.TEXT));
    if (takesPattern && call.size() == 3) {
      throw new Rejection("SIMILAR patterns are not supported; write a position without quotes");
    }
    if (takesPattern) {
      return PatternFunctions.extract(call);
    }
    Term start = atLeast(call.integer(1), ONE);
    if (call.size() == 2) {
      return from(call.text(0), start);
    }
    Term negative = Terms.test(Operator.LESS, call.integer(2), Constant.integer(0));
    Term last = Arithmetic.subtract(Arithmetic.add(call.integer(1), call.integer(2)), ONE);
    Term head = Terms.compute(Operator.LEFT, call.text(0), atLeast(last, Constant.integer(0)));
    return Terms.failIf(negative, "negative substring length not allowed", from(head, start));
  }

  private static Term atLeast(Term number, Constant least) {
    return Terms.choose(Terms.test(Operator.LESS, number, least), least, number);
  }

  private static Term pad(Operator operator, Arguments call) {
    Constant width = call.constant(1, SqlType.INTEGER, "1");
    String filler = call.size() > 2 ? call.constantText(2, " ") : " ";
    if (width.asLong() < 0 || width.asLong() > MAX_PADDING || filler.isEmpty()) {
      throw new Rejection(
          call.function()
              + " takes a width from 0 to "
              + MAX_PADDING
              + ", and something to fill with");
    }
    return Terms.compute(operator, call.text(0), width, Constant.text(filler));
  }

  private static Term from(Term text, Term start) {
    return Terms.compute(Operator.SUBSTRING, text, start);
  }

  private static Term length(Term text) {
    return Apply.of(Operator.LENGTH, SqlType.INTEGER, text);
  }

  private static Term position(Term text, Term sought) {
    return Apply.of(Operator.POSITION, SqlType.INTEGER, text, sought);
  }

  private static Term spaceOr(Arguments call, int index) {
    return call.size() > index ? call.text(index) : Constant.text(" ");
  }

  private static Term onTexts(Operator operator, Arguments call) {
    return text(operator, IntStream.range(0, call.size()).mapToObj(call::text).toList());
  }

  private static Term text(Operator operator, List<Term> arguments) {
    return Apply.of(operator, SqlType.TEXT, arguments);
  }
}
