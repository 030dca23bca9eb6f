package org.muster.protocol.overlay;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.muster.core.runtime.Loop;

/** The sites that this peer has a link to, or has lately wanted. */
final class Contacts {
  private static final long FORGET_AFTER_MILLIS = 60_000;

  private final Loop loop;
  private final Map<String, Contact> bySite = new LinkedHashMap<>();

  Contacts(Loop loop) {
    this.loop = loop;
  }

  @Nullable Contact find(String site) {
    return bySite.get(site);
  }

  Contact findOrAdd(String site) {
    return bySite.computeIfAbsent(site, Contact::new);
  }

  Contact want(String site) {
    Contact contact = findOrAdd(site);
    contact.wantedAt = loop.now();
    return contact;
  }

  List<Contact> matching(Predicate<Contact> condition) {
    return bySite.values().stream().filter(condition).toList();
  }

  boolean isWanted(Contact contact) {
    return loop.now() - contact.wantedAt < FORGET_AFTER_MILLIS;
  }

  void forgetIdle() {
    for (Contact contact : List.copyOf(bySite.values())) {
      if (!contact.linked && !isWanted(contact)) {
        contact.stopTimer();
        bySite.remove(contact.site);
      }
    }
  }
}
