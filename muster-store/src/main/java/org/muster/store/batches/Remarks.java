package org.muster.store.batches;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.Optional;
import org.muster.core.plan.Table;
import org.muster.core.schema.Row;
import org.muster.core.schema.RowText;
import org.muster.core.schema.Schema;
import org.muster.core.schema.TableDefinition;
import org.muster.core.schema.Timestamps;
import org.muster.store.batches.RemarkMessages.EncodedRemark;
import org.muster.store.batches.RemarkMessages.EncodedRemarks;
import org.muster.store.batches.RemarkMessages.EncodedRows;

/** Turns remarks into bytes and back. */
public final class Remarks {
  private static final ImmutableMap<Table, RowText> READERS =
      Maps.toMap(
          Schema.tablesThat(TableDefinition::isStored),
          table -> new RowText(table, RowText.header(table)));

  private Remarks() {}

  public static ByteString encode(List<? extends Remark> remarks) {
    EncodedRemarks.Builder all = EncodedRemarks.newBuilder();
    remarks.forEach(remark -> all.addRemarks(encodeOne(remark)));
    return all.build().toByteString();
  }

  /**
   * Throws an {@link IllegalArgumentException} unless {@link #encode} could have given the bytes.
   */
  public static List<Remark> decode(ByteString bytes) {
    try {
      return EncodedRemarks.parseFrom(bytes).getRemarksList().stream()
          .map(Remarks::decodeOne)
          .toList();
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException(e);
    }
  }

  public static EncodedRows encodeRows(List<? extends Row> rows) {
    EncodedRows.Builder all = EncodedRows.newBuilder();
    for (Row row : rows) {
      all.addRowsBuilder().setTable(row.table().getNumber()).addAllValues(RowText.format(row));
    }
    return all.build();
  }

  public static List<Row> decodeRows(EncodedRows rows) {
    return rows.getRowsList().stream()
        .map(
            row ->
                requireNonNull(READERS.get(table(row.getTable())))
                    .parse(row.getValuesList(), Timestamps::parse))
        .toList();
  }

  private static EncodedRemark.Builder encodeOne(Remark remark) {
    EncodedRemark.Builder encoded = EncodedRemark.newBuilder();
    return switch (remark) {
      case HeldRecord held ->
          encoded
              .setCause(held.cause().name())
              .setSubject(held.subject())
              .setHeld(
                  EncodedRemark.Held.newBuilder()
                      .setRaw(held.raw())
                      .setRows(encodeRows(held.rows())));
      case Settlement evidence ->
          encoded
              .setCause(evidence.cause().name())
              .setSubject(evidence.subject())
              .setStores(evidence.stores());
      case Gap gap -> {
        EncodedRemark.Span.Builder span =
            EncodedRemark.Span.newBuilder()
                .setFromMillis(gap.fromMillis())
                .setToMillis(gap.toMillis());
        Optional.ofNullable(gap.table()).map(Table::getNumber).ifPresent(span::setTable);
        Optional.ofNullable(gap.records()).ifPresent(span::setRecords);
        yield encoded.setCause(gap.cause().name()).setGap(span);
      }
    };
  }

  private static Remark decodeOne(EncodedRemark encoded) {
    EncodedRemark.Span gap = encoded.getGap();
    return switch (encoded.getKindCase()) {
      case HELD ->
          new HeldRecord(
              HoldCause.valueOf(encoded.getCause()),
              encoded.getSubject(),
              encoded.getHeld().getRaw(),
              decodeRows(encoded.getHeld().getRows()));
      case STORES ->
          new Settlement(
              HoldCause.valueOf(encoded.getCause()), encoded.getSubject(), encoded.getStores());
      case GAP ->
          new Gap(
              gap.hasTable() ? table(gap.getTable()) : null,
              gap.getFromMillis(),
              gap.getToMillis(),
              GapCause.valueOf(encoded.getCause()),
              gap.hasRecords() ? gap.getRecords() : null);
      case KIND_NOT_SET -> throw new IllegalArgumentException("a remark of an unknown kind");
    };
  }

  private static Table table(int number) {
    Table table = Table.forNumber(number);
    checkArgument(
        table != null && READERS.containsKey(table), "no table has the number %s", number);
    return requireNonNull(table);
  }
}
