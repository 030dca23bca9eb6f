package org.muster.engine.memory;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Literal;
import org.muster.core.plan.Type;
import org.muster.engine.kernels.Widening;
import org.muster.engine.memory.CodedLayout.Form;
import org.muster.engine.memory.CodedLayout.Origin;
import org.muster.engine.memory.expressions.Combinations;
import org.muster.engine.memory.expressions.Expressions;
import org.muster.engine.memory.expressions.Interpreter;
import org.muster.engine.memory.expressions.Page;
import org.muster.engine.memory.expressions.Scalar;
import org.muster.engine.rows.Bounds;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Vector;

/**
 * One scan of a {@link CodedSource}. It gives all the source's columns, from the rows as they are
 * held.
 */
final class CodedRows {
  /** Decoding and hashing a row costs about as much as a hint's test of so many addresses. */
  private static final int ADDRESSES_PER_HASHED_ROW = 4;

  private final CodedSource source;
  private final IntFunction<AddressDictionary> dictionaries;
  private final IntFunction<List<String>> texts;
  private final Vector textCodes = new Vector(Field.INTEGER);
  private final IdentityHashMap<CodedSource.Search, long[]> marks = new IdentityHashMap<>(1);
  private final Resources resources;
  private final Interpreter interpreter;
  private final CodedLayout layout;
  private final List<Origin> fields;

  /** The function gives the dictionary of a column of addresses. */
  CodedRows(CodedSource source, IntFunction<AddressDictionary> dictionaries, Resources resources) {
    this(source, dictionaries, _ -> List.of(), resources);
  }

  /** The second function gives the texts of a column that is held as their codes. */
  CodedRows(
      CodedSource source,
      IntFunction<AddressDictionary> dictionaries,
      IntFunction<List<String>> texts,
      Resources resources) {
    this.texts = texts;
    this.resources = resources;
    this.source = source;
    this.dictionaries = dictionaries;
    layout = source.layout();
    fields = layout.origins();
    interpreter = new Interpreter(source.types(), resources);
  }

  CodedSource source() {
    return source;
  }

  AddressDictionary dictionaryOf(int column) {
    return dictionaries.apply(column);
  }

  /** Whether another scan of the same source has the same codes for all its addresses. */
  boolean hasCodesOf(CodedRows other) {
    return layout.addresses().stream()
        .allMatch(column -> dictionaryOf(column).equals(other.dictionaryOf(column)));
  }

  /** By their codes, for a column that is held as those. */
  List<String> textsOf(int column) {
    return texts.apply(column);
  }

  /**
   * Counts what a condition keeps. A plan may have thousands, and a dictionary millions of codes.
   */
  void reserve(long bytes) {
    resources.requireHeap(bytes, 1);
  }

  /** Only a site has rows with codes. */
  Memory memory() {
    return resources.memory().orElseThrow();
  }

  Interpreter interpreter() {
    return interpreter;
  }

  /** As {@link CodedSource#vectorOf}. */
  int vectorOf(int column) {
    return layout.vectorOf(column);
  }

  private void fillFound(CodedSource.Search search, Page page, Vector target) {
    long[] bits =
        marks.computeIfAbsent(
            search, _ -> dictionaryOf(search.column()).codesIn(search.networks()).bits());
    fillMarked(search.column(), bits, page, target);
  }

  private void fillMarked(int column, long[] bits, Page page, Vector target) {
    target.append(page.field(layout.codeFieldOf(column)), 0, page.size());
    Widening.replaceWithBits(target.values(), 0, page.size(), bits);
  }

  /** Segments have the serial numbers of addresses at the inverse of their place. */
  private int placeOf(Origin origin) {
    return origin.form() == Form.IDENTITY && source instanceof Pipeline.Stored
        ? ~origin.vector()
        : origin.vector();
  }

  Page.Block blockOf(Page.Block held) {
    return new Page.Block() {
      @Override
      public @Nullable Combinations combinationsOf(int[] wanted) {
        int[] places = new int[wanted.length];
        for (int i = 0; i < places.length; i++) {
          if (wanted[i] >= fields.size()) {
            return null;
          }
          places[i] = placeOf(fields.get(wanted[i]));
        }
        Combinations found = held.combinationsOf(places);
        return found == null
            ? null
            : new Combinations(found.ofRows(), found.count(), blockOf(found.values()));
      }

      @Override
      public @Nullable Bounds boundsOf(int field) {
        return field < fields.size() && fields.get(field).form() == Form.AS_HELD
            ? held.boundsOf(fields.get(field).vector())
            : null;
      }

      @Override
      public void fill(int field, Vector target, Page page) {
        Origin origin = field < fields.size() ? fields.get(field) : null;
        if (origin == null) {
          fillFound(source.searches().get(field - fields.size()), page, target);
        } else if (origin.form() == Form.PART_OF_ADDRESS) {
          dictionaryOf(origin.column())
              .decode(origin.part(), page.field(layout.codeFieldOf(origin.column())), target);
        } else if (origin.form() == Form.TEXT) {
          textCodes.clear();
          held.appendTo(origin.vector(), textCodes, page.rows(), page.size());
          target.appendTexts(textCodes, textsOf(origin.column()));
        } else {
          held.appendTo(placeOf(origin), target, page.rows(), page.size());
        }
      }

      @Override
      public void appendTo(int field, Vector target, int[] rows, int count) {
        target.append(new Page(source.types()).turnTo(this, rows, count).field(field), 0, count);
      }
    };
  }

  /** The scalar gives one where the condition is true. It may give false for NULL. */
  Scalar compileCondition(Expression condition) {

    List<Integer> read = Expressions.columnsOf(condition);
    return read.size() == 1
            && (source.isAddress(read.getFirst()) || layout.texts().contains(read.getFirst()))
        ? onceForEachCode(read.getFirst(), interpreter.compileForDistinctRows(condition))
        : interpreter.compile(condition);
  }

  /** Present if it is a hint on an address, and testing the dictionary beats hashing these rows. */
  Optional<Scalar> compileHint(Expression condition, long rows) {
    List<Integer> read =
        condition.getCall().getOperator() == Call.Operator.IN_BUCKETS
            ? Expressions.columnsOf(condition)
            : List.of();
    if (read.size() != 1
        || !source.isAddress(read.getFirst())
        || dictionaryOf(read.getFirst()).size() / ADDRESSES_PER_HASHED_ROW > rows) {
      return Optional.empty();
    }
    Vector truths = new Vector(Field.BOOLEAN);
    return new StoredConditions(this)
        .codesOf(read.getFirst(), List.of(condition))
        .map(
            codes ->
                page -> {
                  truths.clear();
                  fillMarked(read.getFirst(), codes.bits(), page, truths);
                  return List.of(truths);
                });
  }

  private Scalar onceForEachCode(int column, Scalar condition) {
    Expression subject = Expressions.column(column);
    int count = source.isAddress(column) ? dictionaryOf(column).size() : textsOf(column).size();
    Expression ofNull =
        Expressions.literal(Type.Kind.INTEGER, Literal.newBuilder().setInteger(count));
    Expression codes =
        source
            .codesOfText(subject)
            .map(
                nullable ->
                    Expressions.call(
                        CodedSource.CODE, Call.Operator.COALESCE, List.of(nullable, ofNull)))
            .orElseGet(() -> source.identity(subject));
    reserve(count);
    return new OncePerCode(
        condition, interpreter.compile(codes), count + 1, new Page(source.types()));
  }
}
