package org.muster.core.roster;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Holds one peer's newest roster. Only an amendment takes records out of it. Thread-safe. */
public final class Directory implements Supplier<Roster> {
  private final String site;
  private final AtomicReference<Roster> roster;
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();

  public Directory(String site, Roster roster) {
    this.site = site;
    this.roster = new AtomicReference<>(roster);
  }

  /** The peer's own name. */
  public String site() {
    return site;
  }

  @Override
  public Roster get() {
    return requireNonNull(roster.get());
  }

  /** Adds a listener for changes of the roster. It runs on whichever thread made the change. */
  public void onChange(Runnable listener) {
    listeners.add(listener);
  }

  /**
   * Checks records from any source, and adds them.
   *
   * @throws InvalidRecordException if any of them is forged or malformed; none is taken then
   */
  public void learn(List<SiteRecords> records) {
    update(current -> current.with(records));
  }

  /** Adds records from this peer's own disk, without checking their signatures again. */
  public void recall(List<SiteRecords> records) {
    update(current -> current.withStored(records));
  }

  /**
   * Returns this site's own records. It shows them when it connects to a peer that may not have
   * heard of it.
   */
  public ByteString introduction() {
    return get().recordsOf(site).map(SiteRecords::toByteString).orElse(ByteString.EMPTY);
  }

  /**
   * Takes in the {@link #introduction} of a site that has not yet shown that it is a member.
   *
   * @return false if it is forged or malformed, or is news that only former stewards have signed
   */
  public boolean introduced(ByteString introduction) {
    return learnIf(introduction, records -> !get().isNewsFromFormerStewards(records));
  }

  /**
   * Takes in the introduction of a contact, which may have been admitted by any of the pact's
   * stewards, past or present. A newcomer has to trust its contacts anyway.
   *
   * @return false if it is forged or malformed
   */
  public boolean introducedByContact(ByteString introduction) {
    return learnIf(introduction, _ -> true);
  }

  private boolean learnIf(ByteString introduction, Predicate<SiteRecords> acceptable) {
    if (introduction.isEmpty()) {
      return true;
    }
    try {
      SiteRecords records = SiteRecords.parseFrom(introduction);
      if (!acceptable.test(records)) {
        return false;
      }
      learn(List.of(records));
      return true;
    } catch (InvalidProtocolBufferException | InvalidRecordException rejected) {
      return false;
    }
  }

  private void update(UnaryOperator<Roster> change) {
    long before = roster.getAndUpdate(change).digest();
    if (get().digest() != before) {
      listeners.forEach(Runnable::run);
    }
  }
}
