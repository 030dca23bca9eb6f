package org.muster.core.plan.checks;

import com.google.common.collect.ImmutableSet;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.GenericDescriptor;
import com.google.protobuf.Message;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.muster.core.plan.Call;
import org.muster.core.plan.Column;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Scan;
import org.muster.core.plan.Table;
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
 *
 * @param allKnown false if the query holds a field, enum value or column that this build lacks
 */
public record PlanParts(ImmutableSet<String> names, boolean allKnown) {
  /** Finds the parts by reflection, so that a field added later cannot be overlooked. */
  public static PlanParts of(Query query) {
    Collector collector = new Collector();
    collector.visit(query);
    collector.declared.forEach(part -> collector.names.add(part.getFullName()));
    return new PlanParts(collector.names.build(), collector.allKnown);
  }

  private static final class Collector {
    final Set<GenericDescriptor> declared = new HashSet<>();
    final ImmutableSet.Builder<String> names = ImmutableSet.builder();
    boolean allKnown = true;

    void visit(Message message) {
      allKnown &= message.getUnknownFields().isEmpty();
      if (message instanceof Scan scan && scan.getTable() != Table.UNRECOGNIZED) {
        addColumns(scan);
      } else if (message instanceof Expression expression) {
        addCast(expression);
      }
      for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
        if (field.isRepeated()) {
          ((List<?>) message.getField(field)).forEach(value -> visit(field, value));
        } else if (message.hasField(field)) {
          visit(field, message.getField(field));
        } else if (field.getJavaType() == FieldDescriptor.JavaType.ENUM && !field.hasPresence()) {
          // An enum's first value is not written, but has a meaning like any other.
          declared.add((EnumValueDescriptor) field.getDefaultValue());
        }
      }
    }

    private void visit(FieldDescriptor field, Object value) {
      declared.add(field);
      if (value instanceof Message message) {
        visit(message);
      } else if (value instanceof EnumValueDescriptor choice) {
        allKnown &= choice.getType().findValueByNumber(choice.getNumber()) != null;
        declared.add(choice);
      }
    }

    private void addColumns(Scan scan) {
      List<Column> columns = Schema.columns(scan.getTable());
      for (int position : scan.getColumnsList()) {
        if (position >= columns.size()) {
          allKnown = false;
        } else if (position >= 0) {
          names.add(Schema.name(scan.getTable()) + "." + columns.get(position).getName());
        }
      }
    }

    private void addCast(Expression expression) {
      Call call = expression.getCall();
      if (call.getOperator() == Call.Operator.CAST && call.getArgumentsCount() > 0) {
        names.add(
            "cast "
                + call.getArguments(0).getType().getKind()
                + " to "
                + expression.getType().getKind());
      }
    }
  }
}
