package org.muster.core.plan.checks;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ObjectArrays;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumDescriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Call;
import org.muster.core.plan.Column;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Scan;
import org.muster.core.plan.Type;
import org.muster.core.query.Query;
import org.muster.core.schema.Schema;

/**
 * The parts of the plan language that one query uses. A part is the unit that {@link PlanVersion}
 * keeps a history of, and is one of:
 *
 * <ul>
 *   <li>a field that is set, such as {@code muster.plan.Measure.filter};
 *   <li>an enum value, such as {@code muster.plan.Call.Operator.REVERSE};
 *   <li>a column of the common schema, such as {@code flows.bytes};
 *   <li>a cast, such as {@code cast TEXT to TIMESTAMP}. Casts are told apart because nearly every
 *       plan has one.
 * </ul>
 */
public final class PlanParts {
  /** Fields and enum values are numbered, since every site notes thousands for a long plan. */
  private static final Map<String, Integer> NUMBERS = new HashMap<>();

  private static final Layout QUERY = Layout.of(Query.getDescriptor(), new HashMap<>());

  /** Stands for no kind of type, and for no part. */
  private static final int NONE = -1;

  private final boolean[] used = new boolean[NUMBERS.size()];
  private final Set<String> columnsAndCasts = new HashSet<>();
  private boolean allKnown = true;

  private PlanParts() {}

  /**
   * Finds the parts by following the messages' descriptors, so that a field added later cannot be
   * overlooked. It reads the encoded query, because reflection on a parsed one took a fifth of a
   * busy peer's event loop.
   *
   * @param encodedQuery must be known to parse
   */
  public static PlanParts of(ByteString encodedQuery) {
    PlanParts parts = new PlanParts();
    try {
      var _ = parts.visit(QUERY, encodedQuery.newCodedInput());
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    return parts;
  }

  public boolean includes(String part) {
    Integer number = NUMBERS.get(part);
    return number == null ? columnsAndCasts.contains(part) : used[number];
  }

  /** False if the query holds a field, enum value or column that this build lacks. */
  boolean allKnown() {
    return allKnown;
  }

  private static int number(String part) {
    return NUMBERS.computeIfAbsent(part, _ -> NUMBERS.size());
  }

  /** A field of a message, with the layout of its value if that is a message too. */
  private record Slot(
      int part,
      int wireType,
      boolean isPackable,
      @Nullable Choices choices,
      @Nullable Layout layout) {}

  /** The values of a field that is an enum. */
  private static final class Choices {
    final int[] partsByValue;

    /** Marks the field among those of its message that have defaults. Zero if it has none. */
    final long bit;

    Choices(EnumDescriptor type, long bit) {
      this.bit = bit;
      List<EnumValueDescriptor> values = type.getValues();
      partsByValue =
          new int[1 + values.stream().mapToInt(EnumValueDescriptor::getNumber).max().orElseThrow()];
      Arrays.fill(partsByValue, NONE);
      values.forEach(value -> partsByValue[value.getNumber()] = number(value.getFullName()));
    }
  }

  /** What the descriptor of one type of message says, in a form that is quick to look up. */
  private static final class Layout {
    final Descriptor type;
    @Nullable Slot[] byNumber = {};

    /** An enum's first value is not written, but has a meaning like any other. */
    Choices[] enumsWithDefaults = {};

    Layout(Descriptor type) {
      this.type = type;
    }

    static Layout of(Descriptor type, Map<Descriptor, Layout> known) {
      Layout layout = known.get(type);
      if (layout == null) {
        layout = new Layout(type);
        known.put(type, layout);
        for (FieldDescriptor field : type.getFields()) {
          layout.add(field, known);
        }
      }
      return layout;
    }

    void add(FieldDescriptor field, Map<Descriptor, Layout> known) {
      boolean isMessage = field.getJavaType() == FieldDescriptor.JavaType.MESSAGE;
      boolean isEnum = field.getJavaType() == FieldDescriptor.JavaType.ENUM;
      checkState(!isEnum || !field.isRepeated(), "Repeated enums are not read: %s", field);
      Slot slot =
          new Slot(
              number(field.getFullName()),
              field.getLiteType().getWireType(),
              field.isPackable(),
              isEnum ? choicesOf(field) : null,
              isMessage ? of(field.getMessageType(), known) : null);
      byNumber = Arrays.copyOf(byNumber, Math.max(byNumber.length, field.getNumber() + 1));
      byNumber[field.getNumber()] = slot;
    }

    Choices choicesOf(FieldDescriptor field) {
      if (field.hasPresence()) {
        return new Choices(field.getEnumType(), 0);
      }
      checkState(enumsWithDefaults.length < Long.SIZE, "Too many enums in %s", type);
      Choices choices = new Choices(field.getEnumType(), 1L << enumsWithDefaults.length);
      enumsWithDefaults = ObjectArrays.concat(enumsWithDefaults, choices);
      return choices;
    }

    /** Null if this build has no such field, or has it with another type. */
    @Nullable Slot find(int tag) {
      int number = WireFormat.getTagFieldNumber(tag);
      int wireType = WireFormat.getTagWireType(tag);
      Slot slot = number < byNumber.length ? byNumber[number] : null;
      return slot != null
              && (wireType == slot.wireType()
                  || (slot.isPackable() && wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED))
          ? slot
          : null;
    }
  }

  /**
   * Reads one message. For a type or an expression, the result is the number of its kind. For a
   * cast it is the kind of the argument, and for anything else it is {@link #NONE}.
   */
  private int visit(Layout layout, CodedInputStream input) throws IOException {
    int choice = 0;
    int firstKind = NONE;
    int castFrom = NONE;
    long written = 0;
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      Slot slot = layout.find(tag);
      if (slot == null) {
        allKnown = false;
        input.skipField(tag);
        continue;
      }
      used[slot.part()] = true;
      Choices choices = slot.choices();
      Layout inner = slot.layout();
      if (choices != null) {
        choice = input.readEnum();
        addValue(choices, choice);
        written |= choices.bit;
      } else if (inner == null) {
        input.skipField(tag);
      } else if (inner.type.equals(Call.getDescriptor())) {
        castFrom = visitNested(inner, input);
      } else {
        int kind = visitNested(inner, input);
        firstKind = firstKind == NONE ? kind : firstKind;
      }
    }
    for (Choices choices : layout.enumsWithDefaults) {
      if ((written & choices.bit) == 0) {
        addValue(choices, 0);
      }
    }
    return kindOf(layout.type, choice, firstKind, castFrom);
  }

  private int visitNested(Layout layout, CodedInputStream input) throws IOException {
    if (layout.type.equals(Scan.getDescriptor())) {
      ByteString scan = input.readBytes();
      addColumns(Scan.parseFrom(scan));
      return visit(layout, scan.newCodedInput());
    }
    int outer = input.pushLimit(input.readRawVarint32());
    int kind = visit(layout, input);
    input.popLimit(outer);
    return kind;
  }

  private int kindOf(Descriptor type, int choice, int firstKind, int castFrom) {
    if (type.equals(Expression.getDescriptor())) {
      int kind = Math.max(0, firstKind);
      if (castFrom != NONE) {
        columnsAndCasts.add(
            "cast " + Type.Kind.forNumber(castFrom) + " to " + Type.Kind.forNumber(kind));
      }
      return kind;
    }
    if (type.equals(Call.getDescriptor())) {
      return choice == Call.Operator.CAST_VALUE ? firstKind : NONE;
    }
    return type.equals(Type.getDescriptor()) ? choice : NONE;
  }

  private void addValue(Choices choices, int value) {
    int[] parts = choices.partsByValue;
    if (value < 0 || value >= parts.length || parts[value] == NONE) {
      allKnown = false;
    } else {
      used[parts[value]] = true;
    }
  }

  private void addColumns(Scan scan) {
    if (!Schema.has(scan.getTable())) {
      allKnown = false;
      return;
    }
    List<Column> columns = Schema.columns(scan.getTable());
    for (int position : scan.getColumnsList()) {
      if (position >= columns.size()) {
        allKnown = false;
      } else if (position >= 0) {
        columnsAndCasts.add(Schema.name(scan.getTable()) + "." + columns.get(position).getName());
      }
    }
  }
}
