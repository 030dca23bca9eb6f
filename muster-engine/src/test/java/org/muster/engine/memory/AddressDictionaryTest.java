package org.muster.engine.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.muster.core.plan.Call;
import org.muster.core.plan.Literal;
import org.muster.core.plan.Type;
import org.muster.engine.memory.expressions.Expressions;
import org.muster.engine.rows.Rows;

class AddressDictionaryTest {
  @Test
  void aHintIsNeverTakenForTheOneBeforeIt() {
    AddressDictionary used = dictionary();
    List<Function<AddressDictionary, CodeSet>> hints =
        List.of(
            all -> all.codesIn(inBuckets(4, "1"), 32, 128),
            all -> all.codesIn(inBuckets(4, "2"), 32, 128),
            all -> all.codesIn(inBuckets(3, "2"), 32, 128),
            all -> all.codesIn(inBuckets(3, "2"), 30, 128),
            all -> all.codesIn(inBuckets(3, "2"), 30, 126));
    for (Function<AddressDictionary, CodeSet> hint : hints) {
      assertThat(hint.apply(used).bits()).isEqualTo(hint.apply(dictionary()).bits());
    }
  }

  private static AddressDictionary dictionary() {
    int count = 500;
    Rows addresses = Rows.empty(AddressDictionary.FIELDS);
    addresses.vector(0).repeat(4, count / 2);
    addresses.vector(0).repeat(6, count / 2);
    addresses.vector(1).repeat(0, count);
    addresses.vector(2).append(Rows.numbers(0, count), count);
    return AddressDictionary.EMPTY.encode(addresses).dictionary();
  }

  private static Call inBuckets(int buckets, String listed) {
    return Call.newBuilder()
        .addArguments(
            Expressions.literal(Type.Kind.INTEGER, Literal.newBuilder().setInteger(buckets)))
        .addArguments(Expressions.text(listed))
        .build();
  }

  @Test
  void codesAreComparedAsSqlComparesTheirAddresses() {
    // In SQL's order, which is unsigned.
    long[][] ascending = {
      {4, 0, 1}, {4, 0, 1L << 31}, {6, 1, 1}, {6, 1, -1}, {6, -1, 1}, {6, -1, -1}
    };
    Rows addresses = Rows.empty(AddressDictionary.FIELDS);
    for (long[] address : ascending) {
      for (int field = 0; field < address.length; field++) {
        addresses.vector(field).repeat(address[field], 1);
      }
    }
    AddressDictionary dictionary = AddressDictionary.EMPTY.encode(addresses).dictionary();
    long[] order = new long[1];
    for (int one = 0; one < ascending.length; one++) {
      for (int other = 0; other < ascending.length; other++) {
        dictionary.compare(
            new long[] {dictionary.codeOf(addresses.vectors(), one)},
            new long[] {dictionary.codeOf(addresses.vectors(), other)},
            1,
            order);
        assertThat(order[0]).isEqualTo(Integer.signum(one - other));
      }
    }
  }
}
