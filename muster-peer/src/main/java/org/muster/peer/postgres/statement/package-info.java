/**
 * What a statement from a PostgreSQL client means. Questions go to the pact. Settings, transactions
 * and the catalogue are answered here, since clients send them unasked and no other site is needed.
 */
package org.muster.peer.postgres.statement;
