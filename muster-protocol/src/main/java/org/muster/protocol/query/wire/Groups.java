package org.muster.protocol.query.wire;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.stream.IntStream;
import org.muster.core.query.Audience;
import org.muster.core.roster.Member;
import org.muster.core.roster.Roster;
import org.muster.protocol.overlay.Cells;

/** The members of a {@link Group}, and how one is split. */
public final class Groups {
  /** A cell is split into eight groups at most. */
  private static final int MOST_SPLIT_BITS = 3;

  private Groups() {}

  public static Group of(int bits, int prefix) {
    return Group.newBuilder().setBits(bits).setPrefix(prefix).build();
  }

  public static List<String> members(Group group, Roster roster, Audience audience) {
    return Lists.transform(
        audience.among(new Cells(roster, group.getBits()).members(group.getPrefix())),
        Member::site);
  }

  /** A site's group follows from its name, so this needs no roster. */
  public static boolean contains(Group group, long memberId) {
    return Cells.prefixOf(memberId, group.getBits()) == group.getPrefix();
  }

  /** Whether the group is that site's cell, or a part of it that a root may have made. */
  public static boolean liesInCellOf(Group group, String site, int cellBits) {
    int depth = group.getBits() - cellBits;
    return depth >= 0
        && depth <= MOST_SPLIT_BITS
        && group.getPrefix() >> depth == Cells.prefixOf(Member.idOf(site), cellBits);
  }

  /** By how many more bits the group may be divided. */
  public static int bitsLeft(Group group, int cellBits) {
    return cellBits + MOST_SPLIT_BITS - group.getBits();
  }

  public static List<Group> split(Group group, int bits) {
    return IntStream.range(0, 1 << bits)
        .mapToObj(part -> of(group.getBits() + bits, (group.getPrefix() << bits) + part))
        .toList();
  }
}
