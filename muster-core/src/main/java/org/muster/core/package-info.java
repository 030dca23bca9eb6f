/**
 * The types that all other modules share: the schema, plans and queries, keys and the roster, and
 * the interfaces to time, disks and links.
 */
package org.muster.core;
