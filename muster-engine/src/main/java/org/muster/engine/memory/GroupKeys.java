package org.muster.engine.memory;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Literal;
import org.muster.core.plan.Type;
import org.muster.engine.kernels.KeyWords;
import org.muster.engine.memory.expressions.Expressions;
import org.muster.engine.memory.expressions.Interpreter;
import org.muster.engine.memory.expressions.Page;
import org.muster.engine.memory.expressions.Scalar;
import org.muster.engine.rows.Bounds;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Heap;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.operators.KeyTable;

/**
 * Turns the keys of a grouping into <em>parts</em> that tell the same groups apart, but are cheaper
 * to compute and compare, and gives the expressions that restore the keys from the parts.
 *
 * <p>An address or a stored text becomes its code, and a subnet the code of its first address. A
 * key that follows from others, as a constant does, needs no part. If the input can be read by
 * ranges of an address that is among the keys, the first part is of that address.
 */
final class GroupKeys {
  /** With fewer rows than this share of a dictionary, no time may be spent on every code. */
  private static final int MOST_CODES_PER_ROW = 32;

  /**
   * @param type as the result has it, which for a code is an address
   * @param dictionary present if the values are codes
   */
  record Part(
      Type type, Scalar values, Optional<AddressDictionary> dictionary, Optional<Bounds> bounds) {}

  private static final Type ADDRESS = Type.newBuilder().setKind(Type.Kind.INET).build();
  private static final Bounds TRUTHS = new Bounds(0, 1, true);

  private final Pipeline.Source source;
  private final Pages pages;
  private final Interpreter interpreter;
  private final SharedCodes.Maker sharedCodes;
  private final Heap heap;
  private final List<Part> parts = new ArrayList<>();
  private final Map<Expression, Expression> restored = new HashMap<>();
  private final Map<Integer, List<String>> texts = new HashMap<>();
  private final Optional<Subnets> leader;

  private Optional<Scalar> sourceIsNull = Optional.empty();
  private Optional<EitherAddress> eitherLeader = Optional.empty();
  private int fromCode;
  private int toCode;

  GroupKeys(
      Pipeline.Source source,
      List<Expression> keys,
      Pages pages,
      Interpreter interpreter,
      Heap heap) {
    this.heap = heap;
    sharedCodes = new SharedCodes.Maker(pages.mostRows(), heap);
    this.source = source;
    this.pages = pages;
    this.interpreter = interpreter;
    List<Expression> columnsFirst = new ArrayList<>();
    int columns = 0;
    for (Expression key : keys) {
      if (!key.hasLiteral()) {
        columnsFirst.add(key.hasColumn() ? columns++ : columnsFirst.size(), key);
      }
    }
    Optional<Subnets> found = Optional.empty();
    for (int key = 0; found.isEmpty() && key < columnsFirst.size(); key++) {
      found =
          subnetsOf(columnsFirst.get(key))
              .filter(subnets -> pages.sortedBy().equals(Optional.of(subnets.column())));
      if (found.isPresent()) {
        columnsFirst.addFirst(columnsFirst.remove(key));
      }
    }
    leader = found;
    for (int key = 0;
        found.isEmpty() && eitherLeader.isEmpty() && key < columnsFirst.size();
        key++) {
      eitherLeader = eitherOf(columnsFirst.get(key));
      if (eitherLeader.isPresent()) {
        columnsFirst.addFirst(columnsFirst.remove(key));
      }
    }
    for (Expression key : HashJoin.concat(columnsFirst, keys)) {
      add(key);
    }
  }

  List<Part> parts() {
    return parts;
  }

  /** What the first part is, if the groups can be made one range of codes at a time. */
  Optional<Subnets> leader() {
    return leader;
  }

  /**
   * What the first part is if there is no {@link #leader}, and a key picks one of two addresses.
   */
  Optional<EitherAddress> eitherLeader() {
    return eitherLeader;
  }

  /**
   * Present if a key is either NULL or the address by which the input can be read. It gives one for
   * each row where that key is NULL, and otherwise zero.
   */
  Optional<Scalar> sourceIsNull() {
    return sourceIsNull;
  }

  /** A key, from columns that are the parts. */
  Expression restored(Expression key) {
    return Objects.requireNonNull(restored.get(key));
  }

  /** Says which of the leader's codes the next pages have. */
  void turnTo(int from, int to) {
    fromCode = from;
    toCode = to;
  }

  /** The fields of all the parts. */
  List<Vector> evaluate(Page page) {
    if (parts.size() == 1) {
      return parts.get(0).values.evaluate(page);
    }
    List<Vector> fields = new ArrayList<>(parts.size());
    for (int part = 0; part < parts.size(); part++) {
      Scalar.addFields(parts.get(part).values, page, fields);
    }
    return fields;
  }

  /** The codes of a part, if it is a plain column of addresses. */
  Optional<Scalar> codesOfPart(int part) {
    return restored.entrySet().stream()
        .filter(key -> key.getKey().hasColumn() && key.getValue().equals(Expressions.column(part)))
        .findAny()
        .map(key -> codesOf(key.getKey().getColumn()));
  }

  /** Whether it pays to spend a little time on each of so many values. */
  boolean mayVisit(long values) {
    return values / MOST_CODES_PER_ROW <= pages.mostRows();
  }

  private Optional<Subnets> subnetsOf(Expression key) {
    return pages
        .coded()
        .flatMap(coded -> Subnets.of(key, coded.source()))
        .filter(subnets -> key.hasColumn() || mayVisit(dictionaryOf(subnets.column()).size()));
  }

  private void add(Expression key) {
    if (!restored.containsKey(key)) {
      restored.put(
          key,
          derived(key)
              .or(() -> coded(key))
              .or(() -> eitherAddress(key))
              .or(() -> codedText(key))
              .or(() -> label(key))
              .or(() -> computedText(key))
              .orElseGet(() -> plain(key)));
    }
  }

  /** Without any part there would be a group even if the input had no rows. */
  private Optional<Expression> derived(Expression key) {
    boolean follows = !parts.isEmpty();
    for (int column : Expressions.columnsOf(key)) {
      follows &= restored.containsKey(Expressions.column(column));
    }
    if (!follows) {
      return Optional.empty();
    }
    Pipeline groups = Pipeline.outline(Lists.transform(parts, Part::type));
    return Optional.of(Expressions.substitute(key, column -> restored(Expressions.column(column))))
        .filter(ofParts -> groups.supports(List.of(ofParts)));
  }

  /** Whether it is a column of addresses where a condition holds, and otherwise NULL. */
  static boolean isAddressOrNull(Expression expression, CodedSource source) {
    List<Expression> arguments = expression.getCall().getArgumentsList();
    return expression.getCall().getOperator() == Call.Operator.CASE
        && arguments.size() == 3
        && arguments.get(1).hasColumn()
        && source.isAddress(arguments.get(1).getColumn())
        && arguments.get(2).hasLiteral()
        && arguments.get(2).getLiteral().equals(Literal.getDefaultInstance());
  }

  private Optional<Expression> coded(Expression key) {
    if (source instanceof CodedSource coded && isAddressOrNull(key, coded)) {
      return Optional.of(addressOrNull(key));
    }
    return subnetsOf(key)
        .map(
            subnets ->
                key.hasColumn()
                    ? addCodes(subnets.column(), codesOf(subnets.column()))
                    : withArgument(key, 0, addCodes(subnets.column(), new FirstCodes(subnets))));
  }

  private Optional<Expression> eitherAddress(Expression key) {
    return eitherOf(key).map(either -> addCodes(either.dictionary(), either.codes()));
  }

  private Optional<EitherAddress> eitherOf(Expression key) {
    return key.getType().getKind() == Type.Kind.INET
        ? pages.coded().flatMap(rows -> EitherAddress.of(key, rows, sharedCodes))
        : Optional.empty();
  }

  /** A code is never NULL, so this takes two parts: whether it is, and else the code. */
  private Expression addressOrNull(Expression key) {
    int column = key.getCall().getArguments(1).getColumn();
    Scalar condition = pages.coded().orElseThrow().compileCondition(key.getCall().getArguments(0));
    Scalar codes = codesOf(column);
    Rows both = Rows.empty(List.of(Field.BOOLEAN, Field.INTEGER));
    Scalar marks =
        page -> {
          both.clear();
          Vector truths = condition.evaluate(page).getFirst();
          // A hint picks so few sources that most pages have none.
          if (truths.value(0) == 0 && truths.isConstant()) {
            both.vector(0).repeat(1, page.size());
            both.vector(1).repeat(0, page.size());
            return List.of(both.vector(0));
          }
          both.vectors().forEach(vector -> vector.grow(page.size()));
          KeyWords.keepIf(
              truths.values(),
              codes.evaluate(page).getFirst().values(),
              page.size(),
              both.vector(0).values(),
              both.vector(1).values());
          return List.of(both.vector(0));
        };
    if (pages.sortedBy().equals(Optional.of(column))) {
      sourceIsNull = Optional.of(marks);
    }
    Expression isNull =
        addPart(
            new Part(Expressions.truth().getType(), marks, Optional.empty(), Optional.of(TRUTHS)));
    // Parts are evaluated in their order.
    Expression address = addCodes(column, _ -> List.of(both.vector(1)));
    return withArgument(
        withArgument(key, 0, Expressions.condition(Call.Operator.NOT, isNull)), 1, address);
  }

  private static Expression withArgument(Expression call, int place, Expression argument) {
    return call.toBuilder()
        .setCall(call.getCall().toBuilder().setArguments(place, argument))
        .build();
  }

  /** By the number of each part whose values are codes of texts, those texts. */
  Map<Integer, List<String>> texts() {
    return texts;
  }

  private Optional<Expression> codedText(Expression key) {
    return pages
        .coded()
        .flatMap(coded -> coded.source().codesOfText(key))
        .map(
            codes ->
                addTexts(
                    source.types().get(key.getColumn()),
                    codes,
                    pages.coded().orElseThrow().textsOf(key.getColumn())));
  }

  /** A choice among constant texts is made among their numbers. */
  private Optional<Expression> label(Expression key) {
    Map<String, Integer> labels = new LinkedHashMap<>();
    return Optional.of(key)
        .filter(_ -> key.getType().getKind() == Type.Kind.TEXT)
        .flatMap(_ -> numbered(key, labels))
        .filter(_ -> !labels.isEmpty())
        .map(numbers -> addTexts(key.getType(), numbers, List.copyOf(labels.keySet())));
  }

  /** A text of ports, protocols and stored texts is made once for each value of those. */
  private Optional<Expression> computedText(Expression key) {
    if (!key.hasCall()
        || key.getType().getKind() != Type.Kind.TEXT
        || !(source instanceof Pipeline.Stored log)) {
      return Optional.empty();
    }
    List<Expression> numbers = new ArrayList<>();
    for (int column : Expressions.columnsOf(key)) {
      Expression read = Expressions.column(column);
      if (!FewValues.suit(Field.of(source.types().get(column)).getFirst())) {
        return Optional.empty();
      }
      numbers.add(log.codesOfText(read).orElse(read));
    }
    if (numbers.isEmpty() || numbers.size() > KeyTable.MOST_FIELDS) {
      return Optional.empty();
    }
    Vector all = new Vector(Field.VARCHAR);
    texts.put(parts.size(), all.dictionary());
    Scalar places = interpreter.compileAsPlaces(key, numbers, all);
    return Optional.of(
        addPart(new Part(key.getType(), places, Optional.empty(), Optional.empty())));
  }

  private static Optional<Expression> numbered(Expression choice, Map<String, Integer> labels) {
    Type type = CodedSource.CODE.toBuilder().setNullable(true).build();
    if (choice.hasLiteral()) {
      if (!choice.getLiteral().hasText()) {
        return Optional.of(Expressions.nullOf(type));
      }
      String text = choice.getLiteral().getText();
      labels.putIfAbsent(text, labels.size());
      return Optional.of(
          Expressions.literal(
              Type.Kind.INTEGER,
              Literal.newBuilder().setInteger(Objects.requireNonNull(labels.get(text)))));
    }
    return Expressions.mapBranches(choice, type, branch -> numbered(branch, labels));
  }

  private Expression addTexts(Type type, Expression codes, List<String> all) {
    texts.put(parts.size(), all);
    Bounds bounds = new Bounds(0, all.size() - 1L, true);
    return addPart(
        new Part(type, interpreter.compile(codes), Optional.empty(), Optional.of(bounds)));
  }

  private Expression plain(Expression key) {
    Type type = Expressions.typesOf(List.of(key), source.types()).getFirst();
    if (type.getKind() == Type.Kind.INET && pages.coded().isPresent()) {
      // Among coded rows every address is a code, and a computed one has none.
      return Expressions.call(
          type, Call.Operator.CAST, List.of(plain(Grouping.comparable(key, type))));
    }
    Optional<Bounds> bounds =
        switch (type.getKind()) {
          case BOOLEAN -> Optional.of(TRUTHS);
          case INTEGER, BIGINT ->
              key.hasColumn() ? pages.boundsOf(key.getColumn()) : Optional.empty();
          default -> Optional.empty();
        };
    return addPart(new Part(type, interpreter.compile(key), Optional.empty(), bounds));
  }

  private Expression addCodes(int column, Scalar codes) {
    return addCodes(dictionaryOf(column), codes);
  }

  private Expression addCodes(AddressDictionary dictionary, Scalar codes) {
    Bounds bounds = new Bounds(0, dictionary.size() - 1L, false);
    return addPart(new Part(ADDRESS, codes, Optional.of(dictionary), Optional.of(bounds)));
  }

  private Expression addPart(Part part) {
    parts.add(part);
    return Expressions.column(parts.size() - 1);
  }

  private Scalar codesOf(int column) {
    return interpreter.compile(((CodedSource) source).coded(Expressions.column(column)));
  }

  private AddressDictionary dictionaryOf(int column) {
    return pages.coded().orElseThrow().dictionaryOf(column);
  }

  /**
   * Looks each row's code up in a table, which is of the range at hand if there is one. Until that
   * would have cost less, it finds the start of each row's subnet by itself: of a flood's sources,
   * few are on a blocklist.
   */
  private final class FirstCodes implements Scalar {
    private final Subnets subnets;
    private final AddressDictionary dictionary;
    private final Scalar codes;
    private final boolean leads;
    private final Vector result = new Vector(Field.INTEGER);
    private int[] table = {};
    private int tableFrom;
    private int tableTo;
    private int stepsLeft;

    FirstCodes(Subnets subnets) {
      this.subnets = subnets;
      dictionary = dictionaryOf(subnets.column());
      codes = codesOf(subnets.column());
      leads = parts.isEmpty() && leader.isPresent();
    }

    @Override
    public List<Vector> evaluate(Page page) {
      int from = leads ? fromCode : 0;
      int to = leads ? toCode : dictionary.size();
      Vector ofRows = codes.evaluate(page).getFirst();
      result.clear();
      result.grow(page.size());
      boolean isNewRange = from != tableFrom || to != tableTo;
      tableFrom = from;
      tableTo = to;
      if (table.length == 0) {
        int mostSteps = isNewRange ? (to - from) / 2 : stepsLeft;
        stepsLeft =
            dictionary.firstsOfSubnets(
                ofRows, subnets.ipv4Bits(), subnets.ipv6Bits(), mostSteps, result.values());
        if (stepsLeft >= 0) {
          return List.of(result);
        }
      }
      if (isNewRange || table.length == 0) {
        if (table.length < to - from) {
          int length = (to - from) * 9 / 8;
          heap.requireHeap(length - table.length, Integer.BYTES);
          table = new int[length];
        }
        dictionary.firstsOfSubnets(from, to, subnets.ipv4Bits(), subnets.ipv6Bits(), table);
      }
      KeyWords.lookUp(ofRows.values(), page.size(), from, table, result.values());
      return List.of(result);
    }
  }
}
