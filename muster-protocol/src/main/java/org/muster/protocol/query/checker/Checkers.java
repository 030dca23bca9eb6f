package org.muster.protocol.query.checker;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.muster.core.query.Precedence;
import org.muster.core.query.Query;
import org.muster.protocol.overlay.Responder;
import org.muster.protocol.overlay.SessionResponder;
import org.muster.protocol.query.role.Context;
import org.muster.protocol.query.role.HeldRoles;
import org.muster.protocol.query.wire.CheckReport;
import org.muster.protocol.query.wire.CheckRequest;
import org.muster.protocol.query.wire.Exhibit;
import org.muster.protocol.query.wire.ExhibitReply;

/** The checkers' roles that this peer holds. It passes each holder's exhibits to the right one. */
public final class Checkers {
  private final Context context;
  private final HeldRoles held;

  /** By their root, and the number that it gave their store. */
  private final Table<String, Long, Checker> checkers = HashBasedTable.create();

  public Checkers(Context context, BooleanSupplier isCaughtUp) {
    this.context = context;
    this.held = new HeldRoles(context, isCaughtUp);
  }

  public int size() {
    return held.size();
  }

  /** Takes up the role that a root offers, or tells the root why not. */
  public void take(CheckRequest request, SessionResponder<CheckRequest, CheckReport> root) {
    Optional<Query> query =
        held.admit(request.getQuery(), request.getAppointment(), root, Checker::ended);
    if (query.isEmpty()) {
      return;
    }
    if (request.getHolder().equals(context.self())) {
      root.reply(Checker.ended(HeldRoles.UNABLE));
      return;
    }
    Checker checker =
        new Checker(
            context, Precedence.assign(query.get(), request.getPrecedence()), request, root);
    checkers.put(root.caller(), request.getStore(), checker);
    checker.job().own(() -> checkers.row(root.caller()).remove(request.getStore(), checker));
    held.start(checker.job(), root, request.getSpentMillis());
  }

  public void exhibit(Exhibit exhibit, Responder<ExhibitReply> holder) {
    Checker checker = checkers.get(exhibit.getRoot(), exhibit.getStore());
    if (checker == null || !checker.accepts(holder.caller())) {
      // An exhibit can overtake the root's request.
      holder.putOff();
    } else {
      checker.exhibit(exhibit, holder);
    }
  }
}
