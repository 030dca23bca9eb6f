/**
 * The asking peer: it signs a query, puts it at a root, and finds another root if that one fails.
 */
package org.muster.protocol.query.asking;
