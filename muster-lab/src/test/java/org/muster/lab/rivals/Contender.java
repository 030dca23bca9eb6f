package org.muster.lab.rivals;

import java.util.List;

/** A system that answers the flagship question. It keeps its data between a stop and a start. */
interface Contender {
  /** One analyst's session. */
  interface Session extends AutoCloseable {
    /** The rows over exactly 15 minutes, as texts. */
    List<List<String>> rows() throws Exception;

    /** Asks once, and throws unless there is an answer within 30 seconds. */
    void ask() throws Exception;

    @Override
    default void close() {}
  }

  String name();

  void start() throws Exception;

  Session open() throws Exception;

  /** Sends STOP or CONT to all that serves the last site, and to nothing else. */
  void signalLastSite(String signal) throws Exception;

  void stop() throws Exception;
}
