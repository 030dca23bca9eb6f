/**
 * Keeps leased filters fresh while questions want them.
 *
 * <p>A question such as {@code HAVING count(DISTINCT site) > 40} needs no address that only a few
 * sites have seen, and most addresses are like that. A <em>build</em> is an ordinary query that
 * finds the addresses which more than ten sites have lately seen. Its <em>publication</em> is a
 * second query, which carries those to every site as a Bloom filter. A site that the build has
 * counted then holds a <em>lease</em>: it may withhold the addresses that it reported and that are
 * not in the filter. So no address is withheld by more than ten sites, however old the lease is.
 *
 * <p>That bound rests on the builder's word. So members take turns to build, and a question names
 * the leases of two different builders. A site withholds only what both allow.
 */
@NullMarked
package org.muster.protocol.filter;

import org.jspecify.annotations.NullMarked;
