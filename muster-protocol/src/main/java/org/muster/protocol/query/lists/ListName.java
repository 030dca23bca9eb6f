package org.muster.protocol.query.lists;

import com.google.protobuf.ByteString;
import org.muster.core.plan.ListReference;

/**
 * Identifies a list. It includes the length, so a false length cannot spoil the true list's entry.
 */
record ListName(ByteString digest, int bytes) {
  static ListName of(ListReference list) {
    return new ListName(list.getDigest(), list.getBytes());
  }
}
