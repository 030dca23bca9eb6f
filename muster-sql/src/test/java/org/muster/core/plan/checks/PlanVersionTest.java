package org.muster.core.plan.checks;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Scan;
import org.muster.core.query.Query;

class PlanVersionTest {
  private static final PlanVersion OLD = new PlanVersion(0);
  private static final PlanVersion NEW = new PlanVersion(1);
  private static final Query WIDE =
      Queries.of(
          """
          SELECT f.src_ip, count(*) FILTER (WHERE dst_port = 22), rank() OVER (ORDER BY sum(bytes))
          FROM flows f JOIN blocklist b ON f.src_ip <<= b.network
          WHERE ts > now() - INTERVAL '1' HOUR AND f.dst_ip <<= '10.0.0.0/8'
          GROUP BY 1 UNION ALL VALUES ('::1'::inet, 1, 2) ORDER BY 2 LIMIT 5""");

  @Test
  void bothVersionsComputeAnOrdinaryQuestionWhoeverAsksIt() {
    for (PlanVersion asker : List.of(OLD, NEW)) {
      assertThat(computes(OLD, asker.stamp(WIDE))).isTrue();
      assertThat(computes(NEW, asker.stamp(WIDE))).isTrue();
    }
  }

  @Test
  void aPartThatHasChangedIsComputedOnlyByTheAskersVersion() {
    for (String value :
        List.of("initcap(rule)", "reverse(rule)", "right(rule, proto)", "rule::timestamp")) {
      Query query = Queries.of("SELECT count(DISTINCT " + value + ") FROM firewall");
      for (PlanVersion asker : List.of(OLD, NEW)) {
        for (PlanVersion site : List.of(OLD, NEW)) {
          assertThat(computes(site, asker.stamp(query))).as(value).isEqualTo(site.equals(asker));
        }
      }
    }
  }

  @Test
  void anUnknownFieldIsNoticedInAnyMessage() {
    UnknownFieldSet later =
        UnknownFieldSet.newBuilder()
            .addField(104, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
            .build();
    List<Query> queries =
        Queries.variants(
            WIDE, Message.class, part -> part.toBuilder().setUnknownFields(later).build());
    assertThat(queries).hasSizeGreaterThan(100).noneMatch(query -> computes(NEW, query));
  }

  /** Earlier builds had such plans, and members with no role in them could hide an address. */
  @Test
  void aPlanThatLetsSitesWithholdRowsUnderALeasedFilterIsNotComputed() throws IOException {
    int filterField = 50;
    UnknownFieldSet filter =
        UnknownFieldSet.newBuilder()
            .addField(
                filterField,
                UnknownFieldSet.Field.newBuilder().addLengthDelimited(ByteString.EMPTY).build())
            .build();
    Plan plan = Plan.parseFrom(WIDE.getPlan().toByteString().concat(filter.toByteString()));

    assertThat(computes(NEW, NEW.stamp(WIDE.toBuilder().setPlan(plan).build()))).isFalse();
  }

  @Test
  void anUnknownEnumValueIsNoticedInAnyMessage() {
    List<Query> queries = Queries.variants(WIDE, Message.class, PlanVersionTest::withLaterValue);
    assertThat(queries).hasSizeGreaterThan(50).noneMatch(query -> computes(NEW, query));
  }

  @Test
  void anUnknownColumnIsNoticed() {
    assertThat(Queries.variants(WIDE, Scan.class, scan -> scan.toBuilder().addColumns(99).build()))
        .isNotEmpty()
        .noneMatch(query -> computes(NEW, query));
  }

  private static Message withLaterValue(Message part) {
    for (FieldDescriptor field : part.getDescriptorForType().getFields()) {
      if (field.getJavaType() == FieldDescriptor.JavaType.ENUM) {
        return part.toBuilder()
            .setField(field, field.getEnumType().findValueByNumberCreatingIfUnknown(9_999))
            .build();
      }
    }
    return part;
  }

  private static boolean computes(PlanVersion site, Query query) {
    return site.canCompute(query, PlanParts.of(query.toByteString()));
  }
}
