/**
 * Lets a plan use a leased filter, if it needs only the addresses that more than k sites have seen.
 *
 * <p>Under a lease, at most t sites withhold any one address. So an address that at most k - t
 * sites have sent fails the test in any case. One that more have sent must be in the filter, where
 * nobody withholds it, and the sites that hold the lease vouch for that. Any other address is a
 * counterexample, and the question is asked again with the filter amended by it.
 *
 * <p>The rule works on the finished plan, in which all spellings of a question look alike.
 */
@NullMarked
package org.muster.sql.filter;

import org.jspecify.annotations.NullMarked;
