package org.muster.protocol.overlay;

import java.util.List;
import java.util.function.Consumer;
import org.muster.core.runtime.Loop;

/**
 * Spreads the end of a partition. Its links would come back one by one, each when TCP next tries,
 * and an aggregator that the root can reach again would meanwhile leave out half of its cell.
 *
 * <p>So the first site that is back from a cut has all others that seem cut off dialled afresh, and
 * told to do the same.
 */
final class Healing {
  /** A shorter silence may be congestion, and a fresh dial would drop what is queued. */
  private static final long SHORTEST_CUT_MILLIS = 1_000;

  private static final long LOOK_GAP_MILLIS = 2_000;

  /** Churn alone leaves fewer neighbours silent, and queries must not wait for those again. */
  private static final double PARTITION_SHARE = 1 / 8.0;

  private final Loop loop;
  private final Router router;
  private final Contacts contacts;
  private final Neighbourhood neighbours;
  private final Retries retries;
  private final Consumer<Contact> pardon;
  private long lookedAt = Contact.NEVER;

  /**
   * @param pardon has queries wait for a site again, until its fresh dial has had its time
   */
  Healing(
      Loop loop,
      Router router,
      Contacts contacts,
      Neighbourhood neighbours,
      Retries retries,
      Consumer<Contact> pardon) {
    this.loop = loop;
    this.router = router;
    this.contacts = contacts;
    this.neighbours = neighbours;
    this.retries = retries;
    this.pardon = pardon;
  }

  /** After a short cut, a site may be as good as lost without being suspected yet. */
  boolean seemsCutOff(Contact contact) {
    if (!contact.suspected) {
      return retries.isStuck(contact);
    }
    return !contact.refused
        && contact.absence == Absence.UNEXPLAINED
        && loop.now() - contact.heardAt > SHORTEST_CUT_MILLIS;
  }

  /** The other end may never have missed this peer, and still miss others. */
  void cameBack(Contact contact) {
    router.tellHealed(contact.route);
    lookAgain();
  }

  void lookAgain() {
    if (loop.now() - lookedAt < LOOK_GAP_MILLIS) {
      return;
    }
    lookedAt = loop.now();
    List<Contact> cutOff = contacts.matching(this::seemsCutOff);
    boolean wasPartition = neighbours.shareOf(cutOff) >= PARTITION_SHARE;
    for (Contact contact : cutOff) {
      retries.redial(contact);
      router.tellHealed(contact.route);
    }
    if (wasPartition) {
      neighbours.linked().forEach(site -> router.tellHealed(contacts.want(site).route));
    }
    cutOff.stream().filter(contact -> wasPartition || !contact.suspected).forEach(pardon);
  }
}
