package org.muster.engine.run;

import java.util.List;
import org.muster.engine.rows.RowSink;
import org.muster.plan.Relation;
import org.muster.plan.Type;

/** A relation whose rows are wanted, the types that their reader expects, and where they go. */
record Target(Relation relation, List<Type> types, RowSink sink) {}
