package org.muster.core.memory;

/** What a peer holds on its heap. docs/limits.md says what each does when it finds no room. */
public enum HeapUse {
  /** The copy of the newest logs, and what earlier questions have made of them. */
  KEPT_ROWS(10, 2 / 5.0),
  OPERATORS(6, 4 / 15.0),
  /** Attached lists, as they are read, kept and indexed. */
  LISTS(1, 1 / 9.0),
  PLANNING(2, 1 / 4.0),
  /** The texts, lists and plans of open questions, at their askers and in their roles. */
  QUESTIONS(0, 1 / 4.0),
  /** Rows that have come in, or wait to go out. */
  ROWS_IN_TRANSIT(3, 1 / 10.0),
  ANSWERS(3, 1 / 10.0),
  /** Frames that wait for a link, or have arrived in part. */
  LINKS(3, 1 / 4.0),
  /** Requests that have not been served, and replies that have not been read. */
  CLIENTS(2, 1 / 8.0);

  /** Of the heap. It is this use's own, whatever the others hold. */
  final int sharePercent;

  /** The part of the heap that one of its accounts may reach by borrowing. */
  final double limit;

  HeapUse(int sharePercent, double limit) {
    this.sharePercent = sharePercent;
    this.limit = limit;
  }
}
