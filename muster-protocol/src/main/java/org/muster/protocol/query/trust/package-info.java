/**
 * The signatures that a query's roles make and check, so that no member can speak for another or
 * take a role that it was not given.
 */
package org.muster.protocol.query.trust;
