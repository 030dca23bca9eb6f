package org.muster.peer.postgres.statement;

import com.fasterxml.jackson.databind.JsonNode;
import org.muster.client.Answer;

/** An answer whose rows are parsed one at a time, as they are sent. */
interface JsonTable {
  /** Everything but the rows. */
  Answer answer();

  int count();

  JsonNode row(int index);

  /** About how much memory it takes. */
  long bytes();
}
