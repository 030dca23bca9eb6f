/**
 * What the roles of a query must agree on: their messages, their keys, their times, and who sends
 * to whom. The messages are generated from {@code roles.proto}.
 */
package org.muster.protocol.query.wire;
