package org.muster.protocol.dataflow.asking;

import java.util.function.Consumer;
import org.muster.core.query.Outcome;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.core.runtime.Scope;
import org.muster.protocol.dataflow.engine.Archive;
import org.muster.protocol.dataflow.role.Context;

/** A query's last step. It stores the root's answer, or refuses if that cannot be done in time. */
final class AnswerStorage {
  private final Outcome fromRoot;
  private final Consumer<Outcome> done;
  private final Scope scope = new Scope();

  AnswerStorage(Outcome fromRoot, Consumer<Outcome> done) {
    this.fromRoot = fromRoot;
    this.done = done;
  }

  Cancellable start(Context context, Archive archive, Query query, long giveUpAt) {
    Loop loop = context.loop();

    scope.add(
        loop.schedule(
            Math.max(0, giveUpAt - loop.now()),
            () -> refuse("The answer could not be stored safely by the deadline.")));
    scope.add(
        archive.store(
            query,
            fromRoot.getAnswer(),
            stored -> finish(Outcome.newBuilder().setAnswer(stored)),
            this::refuse));
    return scope;
  }

  private void refuse(String message) {
    finish(
        Outcome.newBuilder()
            .setRefusal(fromRoot.getUnlessStored().toBuilder().setMessage(message)));
  }

  private void finish(Outcome.Builder outcome) {
    scope.cancel();
    done.accept(outcome.build());
  }
}
