package org.muster.engine.memory.expressions;

import static java.util.stream.Collectors.toSet;
import static org.muster.core.plan.Type.Kind.BIGINT;
import static org.muster.core.plan.Type.Kind.BOOLEAN;
import static org.muster.core.plan.Type.Kind.CIDR;
import static org.muster.core.plan.Type.Kind.DATE;
import static org.muster.core.plan.Type.Kind.HUGEINT;
import static org.muster.core.plan.Type.Kind.INET;
import static org.muster.core.plan.Type.Kind.INTEGER;
import static org.muster.core.plan.Type.Kind.INTERVAL;
import static org.muster.core.plan.Type.Kind.TEXT;
import static org.muster.core.plan.Type.Kind.TIMESTAMP;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.muster.core.plan.BucketSet;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Literal;
import org.muster.core.plan.Type;
import org.muster.engine.kernels.Dealing;
import org.muster.engine.rows.Fallback;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.operators.KeyTable;
import org.muster.engine.rows.ordering.KeyHashes;

/** The table of the operators and types that the interpreter has a kernel for. */
final class Kernels {
  /** Each holds every value of those before it. */
  static final List<Type.Kind> WHOLE = List.of(INTEGER, BIGINT, HUGEINT);

  private static final Set<Type.Kind> ADDRESSES = EnumSet.of(INET, CIDR);
  private static final Set<Type.Kind> ORDERED =
      EnumSet.of(BOOLEAN, INTEGER, BIGINT, HUGEINT, TIMESTAMP, DATE, INTERVAL, INET, CIDR);

  private static final int MOST_IN_TABLE = 1 << 16;

  private final Call call;
  private final Type type;
  private final List<Type> types;
  private final Type.Kind kind;
  private final List<Type.Kind> kinds;

  private Kernels(Expression expression, List<Type> argumentTypes) {
    call = expression.getCall();
    type = expression.getType();
    types = argumentTypes;
    kind = type.getKind();
    kinds = new ArrayList<>(argumentTypes.size());
    for (Type argument : argumentTypes) {
      kinds.add(argument.getKind());
    }
  }

  /** What makes the kernel of a call, if there is one for arguments of these types. */
  static Optional<Supplier<Kernel>> find(Expression call, List<Type> argumentTypes) {
    if (argumentTypes.isEmpty()) {
      return Optional.empty();
    }
    Kernels table = new Kernels(call, argumentTypes);
    Optional<Supplier<Kernel>> found = table.find();
    return found.isPresent()
        ? found
        : NumberKernels.find(call, table.kinds).or(() -> Dates.find(call, table.kinds));
  }

  private Optional<Supplier<Kernel>> find() {
    Call.Operator operator = call.getOperator();
    int count = kinds.size();
    return switch (operator) {
      case AND -> when(allAre(BOOLEAN), () -> Logic.connective(0));
      case OR -> when(allAre(BOOLEAN), () -> Logic.connective(1));
      case NOT -> strict(count == 1 && allAre(BOOLEAN), () -> Logic::not);
      case IS_NULL -> when(count == 1 && kind == BOOLEAN, () -> Logic::isNull);
      case EQUAL -> comparison(false, true, false);
      case NOT_EQUAL -> comparison(true, false, true);
      case LESS -> comparison(true, false, false);
      case LESS_OR_EQUAL -> comparison(true, true, false);
      case GREATER -> comparison(false, false, true);
      case GREATER_OR_EQUAL -> comparison(false, true, true);
      case IS_NOT_DISTINCT_FROM -> when(count == 2 && areComparable(), () -> Logic::isNotDistinct);
      case IN -> strict(count > 1 && areComparable() && listsValues(), this::among);
      case CASE -> when(count >= 3 && count % 2 == 1 && isWellTypedCase(), Logic::firstThatApplies);
      case COALESCE -> when(allAreResultType(), Logic::firstNotNull);
      case CAST -> count == 1 ? cast(kinds.getFirst()) : Optional.empty();
      case ADD, SUBTRACT ->
          strict(
              isWholeArithmetic() || isTimeArithmetic(), () -> Arithmetic.binary(operator, kind));
      case FAIL_IF -> when(kind == BOOLEAN && kinds.getFirst() == BOOLEAN, () -> Kernels::failIf);
      case MULTIPLY ->
          strict(
              isWholeArithmetic()
                  || (kind == INTERVAL && count == 2 && WHOLE.contains(kinds.getLast())),
              () -> Arithmetic.binary(operator, kind));
      case DIVIDE, MODULO, BIT_AND, BIT_OR ->
          strict(isWholeArithmetic(), () -> Arithmetic.binary(operator, kind));
      case TIME_BUCKET ->
          strict(
              kinds.equals(List.of(INTERVAL, TIMESTAMP))
                  && kind == TIMESTAMP
                  && isConstantIn(0, 1, 1L << 50),
              () -> Arithmetic.timeBucket(constant(0)));
      case SUBNET ->
          strict(
              count == 3
                  && ADDRESSES.contains(kinds.getFirst())
                  && kind == CIDR
                  && isConstantIn(1, 0, 32)
                  && isConstantIn(2, 0, 128),
              () -> Addresses.subnet((int) constant(1), (int) constant(2)));
      case IP_IN ->
          strict(
              count == 2 && kind == BOOLEAN && ADDRESSES.containsAll(kinds), () -> Addresses::isIn);
      // The family is an address's first field, which is the one that a cast copies.
      case FAMILY -> strict(measuresAddress(), () -> Arithmetic.cast(kind));
      case MASKLEN -> strict(measuresAddress(), () -> Addresses::maskLength);
      case BUCKET ->
          when(
              count > 1 && kind == INTEGER && isConstantIn(0, 1, Integer.MAX_VALUE),
              () -> bucketOfKey(1));
      case IN_BUCKETS -> when(count > 2 && kind == BOOLEAN, this::inBuckets);
      default -> Optional.empty();
    };
  }

  /** The interpreter evaluates only the key. The buckets are built into the kernel. */
  private Kernel inBuckets() {
    BucketSet listed = BucketSet.parse(call.getArguments(1).getLiteral().getText());
    Kernel buckets = bucketOfKey(2);
    return (key, result, size) -> {
      buckets.apply(key, result, size);
      Dealing.areListed(result.get(0).values(), size, listed);
    };
  }

  /** The key is the arguments from this one on. */
  private Kernel bucketOfKey(int first) {
    int buckets = (int) constant(0);
    KeyHashes hashes =
        new KeyHashes(Rows.numbers(0, Field.of(types.subList(first, types.size())).size()));
    return (key, result, size) -> {
      Rows fields =
          new Rows(key.size() == 1 ? key.get(0) : Lists.newArrayList(Iterables.concat(key)));
      Dealing.buckets(hashes.of(fields), size, buckets, result.get(0).values());
    };
  }

  /** DuckDB words the error. */
  private static void failIf(List<List<Vector>> arguments, List<Vector> result, int size) {
    long[] truths = Kernel.numbers(arguments.getFirst());
    long[] never = result.getFirst().values();
    Arrays.fill(never, 0, size, 0);
    Fallback.unless(Arrays.equals(truths, 0, size, never, 0, size), Fallback.Reason.UNUSUAL_VALUE);
  }

  private Optional<Supplier<Kernel>> cast(Type.Kind from) {
    if (isResultType(types.getFirst())) {
      return when(
          true,
          () ->
              (arguments, result, _) -> {
                Rows copy = new Rows(result);
                copy.clear();
                copy.append(new Rows(arguments.getFirst()));
              });
    }
    if (ADDRESSES.contains(from) && ADDRESSES.contains(kind)) {
      return strict(true, () -> Addresses::convert);
    }
    return strict(
        (WHOLE.contains(from) || from == BOOLEAN || from == INTERVAL)
            && (WHOLE.contains(kind) || kind == INTERVAL),
        () -> Arithmetic.cast(kind));
  }

  private Optional<Supplier<Kernel>> comparison(boolean less, boolean equal, boolean greater) {
    boolean needsOrder = less != greater;
    return strict(
        kinds.size() == 2 && areComparable() && !(needsOrder && kinds.getFirst() == TEXT),
        () ->
            kinds.getFirst() == TEXT && call.getArguments(1).getLiteral().hasText()
                ? Logic.among(Set.of(call.getArguments(1).getLiteral().getText()), !equal)
                : Logic.comparison(less, equal, greater));
  }

  private Kernel among() {
    List<Literal> listed =
        call.getArgumentsList().stream().skip(1).map(Expression::getLiteral).toList();
    if (kinds.getFirst() == TEXT) {
      return Logic.among(listed.stream().map(Literal::getText).collect(toSet()), false);
    }
    Rows values = Constants.column(listed, types.getFirst());
    LongSummaryStatistics range =
        Arrays.stream(values.vector(0).values(), 0, values.size()).summaryStatistics();
    if (values.vectors().size() == 1
        && Long.compareUnsigned(range.getMax() - range.getMin(), MOST_IN_TABLE) < 0) {
      // The last entry stays zero, for every value outside the range.
      byte[] table = new byte[(int) (range.getMax() - range.getMin()) + 2];
      IntStream.range(0, values.size())
          .forEach(row -> table[(int) (values.vector(0).value(row) - range.getMin())] = 1);
      return Logic.among(range.getMin(), table);
    }
    KeyTable candidates = new KeyTable(values.fields());
    candidates.add(values.vectors(), new int[listed.size()]);
    return Logic.among(candidates);
  }

  private boolean listsValues() {
    return call.getArgumentsList().stream()
        .skip(1)
        .allMatch(
            listed ->
                listed.getType().getKind() == kinds.getFirst()
                    && listed.getLiteral().getValueCase() != Literal.ValueCase.VALUE_NOT_SET
                    && Constants.isPlain(listed.getLiteral(), listed.getType()));
  }

  private boolean areComparable() {
    Type.Kind first = kinds.getFirst();
    return kind == BOOLEAN
        && (argumentsAre(first)
            ? ORDERED.contains(first) || first == TEXT
            : WHOLE.containsAll(kinds));
  }

  private boolean isWellTypedCase() {
    boolean all = true;
    for (int i = 0; i < types.size(); i++) {
      all &=
          (i % 2 == 0 && i + 1 < types.size())
              ? kinds.get(i) == BOOLEAN
              : isResultType(types.get(i));
    }
    return all;
  }

  /** DuckDB computes in the wider of the arguments' types, and overflows there. */
  private boolean isWholeArithmetic() {
    return kinds.size() == 2
        && WHOLE.containsAll(kinds)
        && WHOLE.indexOf(kind)
            == Math.max(WHOLE.indexOf(kinds.getFirst()), WHOLE.indexOf(kinds.getLast()));
  }

  private boolean isTimeArithmetic() {
    return (kind == TIMESTAMP && kinds.equals(List.of(TIMESTAMP, INTERVAL)))
        || (kinds.size() == 2 && allAre(INTERVAL))
        || (kind == INTERVAL
            && call.getOperator() == Call.Operator.SUBTRACT
            && kinds.equals(List.of(TIMESTAMP, TIMESTAMP)));
  }

  private boolean measuresAddress() {
    return kinds.size() == 1 && ADDRESSES.containsAll(kinds) && kind == INTEGER;
  }

  private boolean allAre(Type.Kind wanted) {
    return kind == wanted && argumentsAre(wanted);
  }

  private boolean argumentsAre(Type.Kind wanted) {
    boolean all = true;
    for (int i = 0; i < kinds.size(); i++) {
      all &= kinds.get(i) == wanted;
    }
    return all;
  }

  private boolean allAreResultType() {
    boolean all = true;
    for (Type argument : types) {
      all &= isResultType(argument);
    }
    return all;
  }

  private boolean isResultType(Type other) {
    return other.getKind() == kind && other.getScale() == type.getScale();
  }

  private boolean isConstantIn(int argument, long least, long greatest) {
    return call.getArguments(argument).getLiteral().hasInteger()
        && constant(argument) >= least
        && constant(argument) <= greatest;
  }

  private long constant(int argument) {
    return call.getArguments(argument).getLiteral().getInteger();
  }

  static Optional<Supplier<Kernel>> when(boolean applies, Supplier<Kernel> kernel) {
    return applies ? Optional.of(kernel) : Optional.empty();
  }

  static Optional<Supplier<Kernel>> strict(boolean applies, Supplier<Kernel> kernel) {
    return when(applies, () -> kernel.get().strict());
  }
}
