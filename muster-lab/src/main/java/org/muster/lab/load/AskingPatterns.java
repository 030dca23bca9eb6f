package org.muster.lab.load;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.LongFunction;

/** Patterns of asking. Each returns when its last question has ended. */
public final class AskingPatterns {
  /** After a quick error, a person does not ask again at once. */
  private static final Duration PAUSE_AFTER_MISS = Duration.ofSeconds(1);

  /** Asks one question. Questions on a schedule are each given the next analyst's number. */
  public interface Asking {
    Inquiry ask(int analyst, long dueMillis);
  }

  private final Asking asking;

  public AskingPatterns(Asking asking) {
    this.asking = asking;
  }

  /** The function is given the time at which its question was due. */
  public AskingPatterns(LongFunction<Inquiry> ask) {
    this((_, dueMillis) -> ask.apply(dueMillis));
  }

  /** Sends on schedule whatever the replies do, so that a slow pact cannot slow its own test. */
  public List<Inquiry> steady(double perSecond, Duration length) throws InterruptedException {
    List<Future<List<Inquiry>>> asked = new ArrayList<>();
    try (ExecutorService analysts = Executors.newVirtualThreadPerTaskExecutor()) {
      long start = System.currentTimeMillis();
      for (int index = 0; index * 1000 / perSecond < length.toMillis(); index++) {
        long due = start + (long) (index * 1000 / perSecond);
        Thread.sleep(Math.max(0, due - System.currentTimeMillis()));
        int analyst = index;
        asked.add(analysts.submit(() -> List.of(asking.ask(analyst, due))));
      }
    }
    return gather(asked);
  }

  /** Each analyst asks again as soon as an answer comes. With no length, each asks once. */
  public List<Inquiry> backToBack(int analysts, Duration length) {
    long end = System.currentTimeMillis() + length.toMillis();
    List<Future<List<Inquiry>>> asked = new ArrayList<>();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int analyst = 0; analyst < analysts; analyst++) {
        int number = analyst;
        asked.add(threads.submit(() -> keepAsking(number, end)));
      }
    }
    return gather(asked);
  }

  private List<Inquiry> keepAsking(int analyst, long endMillis) throws InterruptedException {
    List<Inquiry> inquiries = new ArrayList<>();
    do {
      Inquiry inquiry = asking.ask(analyst, System.currentTimeMillis());
      inquiries.add(inquiry);
      if (!inquiry.answered()) {
        Thread.sleep(Math.max(0, PAUSE_AFTER_MISS.toMillis() - inquiry.waitMillis()));
      }
    } while (System.currentTimeMillis() < endMillis);
    return inquiries;
  }

  private static List<Inquiry> gather(List<Future<List<Inquiry>>> asked) {
    return asked.stream()
        .flatMap(future -> future.resultNow().stream())
        .sorted(Comparator.comparingLong(Inquiry::sentMillis))
        .toList();
  }
}
