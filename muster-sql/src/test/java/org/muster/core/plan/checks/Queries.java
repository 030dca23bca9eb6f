package org.muster.core.plan.checks;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.muster.core.query.Query;
import org.muster.core.query.Terms;
import org.muster.sql.Planner;

/** Plans questions, and alters the plans as a forger or a later release might. */
public final class Queries {
  public static final Instant NOW = Instant.parse("2027-01-04T13:00:00Z");

  private Queries() {}

  public static Query of(String sql) {
    return Query.newBuilder()
        .setPlan(new Planner().plan(sql, NOW))
        .setTerms(Terms.newBuilder().setDeadlineMillis(20_000))
        .build();
  }

  /** One copy of the whole for each message of this type in it that the change alters. */
  @SuppressWarnings("unchecked") // A message's builder builds its own type.
  public static <W extends Message, P extends Message> List<W> variants(
      W whole, Class<P> type, UnaryOperator<P> change) {
    List<Message> variants = new ArrayList<>();
    if (type.isInstance(whole)) {
      variants.add(change.apply(type.cast(whole)));
    }
    for (FieldDescriptor field : whole.getAllFields().keySet()) {
      if (field.getJavaType() != FieldDescriptor.JavaType.MESSAGE) {
        continue;
      }
      if (!field.isRepeated()) {
        for (Message part : variants((Message) whole.getField(field), type, change)) {
          variants.add(whole.toBuilder().setField(field, part).build());
        }
      }
      for (int at = 0; field.isRepeated() && at < whole.getRepeatedFieldCount(field); at++) {
        for (Message part : variants((Message) whole.getRepeatedField(field, at), type, change)) {
          variants.add(whole.toBuilder().setRepeatedField(field, at, part).build());
        }
      }
    }
    variants.removeIf(whole::equals);
    return (List<W>) variants;
  }
}
