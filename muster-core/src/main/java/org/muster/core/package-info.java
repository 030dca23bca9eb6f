/**
 * The words and the seams that everything else is written in: the schema, plans and queries, keys
 * and the roster, and the interfaces to time, disks and links, with their real implementations.
 */
package org.muster.core;
