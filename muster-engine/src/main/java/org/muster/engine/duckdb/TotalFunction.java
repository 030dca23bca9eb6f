package org.muster.engine.duckdb;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.operators.RepeatableTotal;

/**
 * A {@link RepeatableTotal} as an aggregate function of DuckDB's, whose own sums of doubles depend
 * on the rows' order and on how much memory it has. DuckDB keeps the states, and spills them.
 *
 * <p>It must never be used over a window's constant frame, where DuckDB passes one state as if it
 * were an array of them (duckdb/duckdb#21537). {@code WholeFrames} sees to that.
 */
final class TotalFunction {
  private static final long TYPE_DOUBLE = 11;
  private static final CApi GET_INPUT = new CApi("data_chunk_get_vector");
  private static final CApi GET_SIZE = new CApi("data_chunk_get_size");
  private static final CApi GET_DATA = new CApi("vector_get_data");
  private static final CApi GET_VALIDITY = new CApi("vector_get_validity");
  private static final CApi ALLOW_NULLS = new CApi("vector_ensure_validity_writable");
  private static final CApi SET_ERROR = new CApi("aggregate_function_set_error");

  static final List<TotalFunction> ALL =
      List.of(
          new TotalFunction("repeatable_sum", 1, RepeatableTotal::sum),
          new TotalFunction("repeatable_covariance", 2, RepeatableTotal::covariance));

  private final String name;
  private final int arity;
  private final Supplier<RepeatableTotal> totals;
  private final int words;

  /** A state's size, and how it begins, takes rows, takes another state, and ends. */
  private final long[] callbacks;

  private TotalFunction(String name, int arity, Supplier<RepeatableTotal> totals) {
    this.name = name;
    this.arity = arity;
    this.totals = totals;
    words = totals.get().stateWords();
    long[] empty = new long[words];
    callbacks =
        new long[] {
          CApi.pointerTo((_, _, _, _, _) -> (long) words * Long.BYTES),
          CApi.pointerTo(
              (_, state, _, _, _) -> {
                CApi.write(empty, words, state);
                return 0;
              }),
          CApi.pointerTo(guarded((_, chunk, states, _, _) -> update(chunk, states))),
          CApi.pointerTo(
              guarded((_, sources, targets, count, _) -> combine(sources, targets, count))),
          CApi.pointerTo(
              guarded((_, states, result, count, offset) -> finish(states, result, count, offset)))
        };
  }

  void register(Connection connection) throws SQLException {
    long function = new CApi("create_aggregate_function").call();
    long type = new CApi("create_logical_type").call(TYPE_DOUBLE);
    try {
      new CApi("aggregate_function_set_name").call(function, name);
      for (int argument = 0; argument < arity; argument++) {
        var _ = new CApi("aggregate_function_add_parameter").call(function, type);
      }
      var _ = new CApi("aggregate_function_set_return_type").call(function, type);
      var _ =
          new CApi("aggregate_function_set_functions")
              .call(function, callbacks[0], callbacks[1], callbacks[2], callbacks[3], callbacks[4]);
      long handle = CApi.handleOf(connection);
      if ((int) new CApi("register_aggregate_function").call(handle, function) != 0) {
        // DuckDB gives no reason. This throws unless an earlier attempt has added the function.
        String arguments = String.join(", ", Collections.nCopies(arity, "0::DOUBLE"));
        connection.prepareStatement("SELECT " + name + "(" + arguments + ")").close();
      }
    } finally {
      new CApi("destroy_logical_type").destroy(type);
      new CApi("destroy_aggregate_function").destroy(function);
    }
  }

  /** Whatever a callback throws into native code ends the process. */
  private static CApi.Callback guarded(CApi.Callback callback) {
    return (info, second, third, fourth, fifth) -> {
      try {
        return Execution.current()
            .inFunction(() -> callback.call(info, second, third, fourth, fifth));
      } catch (RuntimeException | Error e) {
        SET_ERROR.call(info, e.toString());
        return 0;
      }
    };
  }

  /** The rows with one state are a group, so that each state is read and written once. */
  private long update(long chunk, long states) {
    int count = (int) GET_SIZE.call(chunk);
    Rows input = Rows.empty(Collections.nCopies(arity, Field.DOUBLE));
    for (int argument = 0; argument < arity; argument++) {
      read(GET_INPUT.call(chunk, argument), count, input.vector(argument));
    }
    long[] stateOfGroup = new long[count];
    int[] groupOfRow = new int[count];
    Long2IntOpenHashMap groupOfState = new Long2IntOpenHashMap(count);
    groupOfState.defaultReturnValue(-1);
    for (int row = 0; row < count; row++) {
      long state = CApi.word(states, row);
      if (row > 0 && stateOfGroup[groupOfRow[row - 1]] == state) {
        groupOfRow[row] = groupOfRow[row - 1];
        continue;
      }
      int next = groupOfState.size();
      int known = groupOfState.putIfAbsent(state, next);
      groupOfRow[row] = known < 0 ? next : known;
      stateOfGroup[groupOfRow[row]] = state;
    }
    int groups = groupOfState.size();
    RepeatableTotal total = totalOf(groups);
    total.add(groupOfRow, count, input);
    long[] room = new long[words];
    for (int group = 0; group < groups; group++) {
      moveInto(stateOfGroup[group], total, group, room);
    }
    return 0;
  }

  private long combine(long sources, long targets, long count) {
    RepeatableTotal total = totalOf(1);
    long[] room = new long[words];
    for (int pair = 0; pair < count; pair++) {
      load(CApi.word(sources, pair), total, 0, room);
      long target = CApi.word(targets, pair);
      if (pair == count - 1 || CApi.word(targets, pair + 1) != target) {
        moveInto(target, total, 0, room);
      }
    }
    return 0;
  }

  private long finish(long states, long result, long count, long offset) {
    int groups = (int) count;
    RepeatableTotal total = totalOf(groups);
    long[] room = new long[words];
    for (int group = 0; group < groups; group++) {
      load(CApi.word(states, group), total, group, room);
    }
    Vector values = new Vector(Field.DOUBLE);
    total.drain(Rows.numbers(0, groups), groups, List.of(values));
    CApi.write(values.values(), groups, GET_DATA.call(result) + offset * Long.BYTES);
    if (values.nulls() != null) {
      var _ = ALLOW_NULLS.call(result);
      long validity = GET_VALIDITY.call(result);
      for (long row = offset; row < offset + groups; row++) {
        if (values.isNull((int) (row - offset))) {
          CApi.setWord(validity, row >> 6, CApi.word(validity, row >> 6) & ~(1L << row));
        }
      }
    }
    return 0;
  }

  private RepeatableTotal totalOf(int groups) {
    RepeatableTotal total = totals.get();
    total.resize(groups);
    return total;
  }

  private void load(long state, RepeatableTotal total, int group, long[] room) {
    CApi.read(state, room, words);
    total.addState(group, room);
  }

  private void moveInto(long state, RepeatableTotal total, int group, long[] room) {
    load(state, total, group, room);
    total.takeState(group, room);
    CApi.write(room, words, state);
  }

  private static void read(long source, int count, Vector target) {
    var _ = target.grow(count);
    CApi.read(GET_DATA.call(source), target.values(), count);
    long validity = GET_VALIDITY.call(source);
    for (int row = 0; validity != 0 && row < count; row++) {
      if ((CApi.word(validity, row >> 6) & 1L << row) == 0) {
        target.setNull(row);
      }
    }
  }
}
