package org.muster.protocol.overlay;

import java.util.List;
import java.util.function.Consumer;
import org.muster.core.runtime.Loop;

/**
 * Spreads the end of a partition. Its links would come back one by one, each at its next retry, and
 * meanwhile a custodian that the root can reach again would still leave out half of its cell.
 *
 * <p>So the first site that is back from a cut has all others that seem cut off dialled afresh, and
 * told to do the same.
 */
final class Healing {
  static final String MODE = System.getenv().getOrDefault("HEAL", "");
  /** A shorter silence may be congestion, and a fresh dial would drop what is queued. */
  private static final long SHORTEST_CUT_MILLIS = 1_000;

  private static final long LOOK_GAP_MILLIS = 2_000;

  private final Loop loop;
  private final Router router;
  private final Contacts contacts;
  private final Neighbourhood neighbours;
  private final Retries retries;
  private final Consumer<Contact> pardon;
  private long lookedAt = Contact.NEVER;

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

  /** Silent for a while, and neither its process nor its machine has given a reason. */
  boolean seemsCutOff(Contact contact) {
    boolean unexplained =
        contact.suspected
            ? !contact.refused && contact.absence == Absence.UNEXPLAINED
            : MODE.contains("W") && contact.awaited && contact.linked && loop.now() - contact.awaitedSince > 300 && !retries.ack(contact);
    return unexplained && loop.now() - contact.heardAt > SHORTEST_CUT_MILLIS;
  }

  void cameBack(Contact contact) {
    router.tellHealed(contact.route);
    lookAgain();
  }

  boolean givesAnotherChance(Contact contact) {
    if (!MODE.contains("P") || loop.now() - lookedAt > LOOK_GAP_MILLIS || contact.lookedAt >= lookedAt || retries.ack(contact)) {
      return false;
    }
    redial(contact);
    return true;
  }

  private void redial(Contact contact) {
    contact.lookedAt = loop.now();
    retries.redial(contact);
    router.tellHealed(contact.route);
  }

  void lookAgain() {
    if (loop.now() - lookedAt < LOOK_GAP_MILLIS || MODE.isEmpty()) {
      return;
    }
    lookedAt = loop.now();
    List<Contact> cutOff = contacts.matching(this::seemsCutOff);
    long n = cutOff.stream().filter(contact -> neighbours.has(contact.site)).count();
    boolean many = (MODE.contains("8") ? 8 : MODE.contains("0") ? 1000 : 4) * n >= neighbours.size();
    if (many && MODE.contains("D")) neighbours.linked().forEach(site -> router.tellHealed(contacts.want(site).route));
    cutOff.forEach(this::redial);
    cutOff.stream().filter(contact -> many || !contact.suspected).toList().forEach(pardon);
  }
}
