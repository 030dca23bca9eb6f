package org.muster.sql.lists;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.muster.core.plan.ListEncoding;
import org.muster.core.plan.ListReference;
import org.muster.core.schema.Schema;
import org.muster.sql.syntax.Rejection;

/**
 * What one question can read. The analyst gives some lists, and the asking peer makes others when
 * the question calls for networks by their country or owner.
 */
public final class Attachments {
  private static final Pattern NAME = Pattern.compile("[a-z_][a-z0-9_]{0,62}");

  private final List<AttachedList> given;
  private final NetworkDirectory directory;
  private final boolean logsEndNow;
  private final OptionalLong sweptFromMillis;
  private final OptionalLong comparedMillis;
  private final Map<ListReference, ByteString> contents = new ConcurrentHashMap<>();

  public Attachments(List<AttachedList> given, NetworkDirectory directory) {
    this(given, directory, false, OptionalLong.empty(), OptionalLong.empty());
  }

  public Attachments(
      List<AttachedList> given,
      NetworkDirectory directory,
      boolean logsEndNow,
      OptionalLong sweptFromMillis,
      OptionalLong comparedMillis) {
    this.comparedMillis = comparedMillis;
    this.sweptFromMillis = sweptFromMillis;
    this.logsEndNow = logsEndNow;
    this.given = given;
    this.directory = directory;
    given.forEach(list -> contents.put(list.reference(), list.content()));
  }

  public static Attachments none() {
    return new Attachments(List.of(), NetworkDirectory.NONE);
  }

  /**
   * Throws {@link IllegalArgumentException}, with a sentence for the analyst, unless these lists
   * may go with one question.
   */
  public static void check(List<AttachedList> lists) {
    lists.forEach(list -> checkName(list.name()));
    checkArgument(
        lists.stream().mapToLong(list -> list.reference().getRows()).sum()
            <= ListEncoding.MOST_ROWS,
        "A question's lists may have 100,000 rows in all.");
    checkArgument(lists.size() <= ListEncoding.MOST_LISTS, "A question may have 32 lists at most.");
    checkArgument(
        lists.stream().map(AttachedList::name).distinct().count() == lists.size(),
        "Two lists have the same name.");
  }

  /** Throws as {@link #check} does. */
  public static void checkName(String name) {
    checkArgument(
        NAME.matcher(name).matches(),
        "\"%s\" cannot name a list. Use lower-case letters, digits and underscores.",
        name);
    checkArgument(
        Schema.find(name).isEmpty(),
        "\"%s\" is one of the pact's tables. Give the list another name.",
        name);
  }

  public Optional<AttachedList> find(String name) {
    return given.stream().filter(list -> list.name().equals(name)).findFirst();
  }

  /** Whether any of them is {@link AttachedList#unknown}. */
  public boolean areUnknown() {
    return given.stream().anyMatch(list -> list.columnNames().isEmpty());
  }

  /** Whether the question sees no record that is dated after {@code now()}. */
  public boolean logsEndNow() {
    return logsEndNow;
  }

  /** If present, the question reads the logs from then until {@code now()}, whatever its window. */
  public OptionalLong sweptFromMillis() {
    return sweptFromMillis;
  }

  /** If present, the question also gives its rows as of then. See {@code TwoInstants}. */
  public OptionalLong comparedMillis() {
    return comparedMillis;
  }

  public List<String> names() {
    return given.stream().map(AttachedList::name).toList();
  }

  public AttachedList networks(NetworkDirectory.Selection selection) {
    try {
      AttachedList list = directory.networks(selection);
      contents.put(list.reference(), list.content());
      return list;
    } catch (IllegalArgumentException unavailable) {
      throw new Rejection(String.valueOf(unavailable.getMessage()));
    }
  }

  /** The encoded rows of a list that a plan of this question reads. */
  public ByteString contentOf(ListReference list) {
    return Optional.ofNullable(contents.get(list)).orElseThrow();
  }
}
