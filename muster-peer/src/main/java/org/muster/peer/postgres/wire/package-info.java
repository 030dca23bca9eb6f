/** The messages and value formats of version 3.0 of PostgreSQL's protocol. */
package org.muster.peer.postgres.wire;
