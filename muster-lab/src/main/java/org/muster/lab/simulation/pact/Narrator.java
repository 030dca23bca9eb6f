package org.muster.lab.simulation.pact;

import java.util.function.Consumer;
import org.muster.core.query.Outcome;

/**
 * Prints a run's events as lines of text, to help find out why a seed fails. It does not change the
 * run.
 */
public final class Narrator implements Auditor {
  private final Pact pact;

  private Narrator(Pact pact) {
    this.pact = pact;
  }

  public static void attach(Pact pact, SimulatedClients clients, Consumer<String> log) {
    pact.narrateTo(log);
    clients.reportTo(new Narrator(pact));
    pact.world()
        .network()
        .observe(
            new FramePurposes(
                (from, to, purpose, frame) ->
                    pact.tell(
                        from
                            + " -> "
                            + to
                            + " "
                            + purpose
                            + ", "
                            + frame.getSerializedSize()
                            + " B")));
  }

  @Override
  public void replied(AskedQuestion question, Reply reply) {
    String ending =
        switch (reply) {
          case Reply.Answered(SeenAnswer answer) ->
              "answered as "
                  + answer.id()
                  + ", without "
                  + answer.missing().stream()
                      .map(site -> site.getSite() + " " + site.getReason())
                      .toList();
          case Reply.Refused(Outcome.Refusal refusal) -> "refused: " + refusal.getMessage();
          case Reply.Failed _, Reply.Overloaded _, Reply.TimedOut _ -> reply.toString();
        };
    pact.tell(question + " " + ending);
  }
}
