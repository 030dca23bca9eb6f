/**
 * PostgreSQL's protocol, so that psql, drivers and dashboards can ask the pact. This package holds
 * the conversation with one client. {@code wire} has the bytes, and {@code statement} what each
 * statement means. Every connection has a virtual thread, so the conversation reads in order.
 */
package org.muster.peer.postgres;
