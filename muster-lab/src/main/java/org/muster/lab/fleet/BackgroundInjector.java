package org.muster.lab.fleet;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Carries out one schedule after another on a machine's sites, on a thread of its own. */
final class BackgroundInjector {
  private final Share share;
  private CountDownLatch stop = new CountDownLatch(1);
  private @Nullable Thread running;

  BackgroundInjector(Share share) {
    this.share = share;
  }

  /** Ends the present schedule, undoes its faults, and begins the new one. */
  synchronized void replace(List<Fault> schedule) {
    stop.countDown();
    if (running != null) {
      Uninterruptibles.joinUninterruptibly(running);
    }
    if (!schedule.isEmpty()) {
      CountDownLatch next = new CountDownLatch(1);
      stop = next;
      running = Thread.ofPlatform().name("injector").daemon().start(() -> inject(schedule, next));
    }
  }

  private void inject(List<Fault> schedule, CountDownLatch until) {
    try {
      new Injector(share, Optional.empty()).run(schedule, until);
    } catch (IOException | InterruptedException failure) {
      LoggerFactory.getLogger(BackgroundInjector.class).error("The faults have stopped.", failure);
    }
  }
}
