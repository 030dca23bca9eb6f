/**
 * Who is a member. A charter names the stewards and the founding sites; signed records admit, move,
 * rekey and remove sites after that. {@link org.muster.roster.Roster} is the immutable result, the
 * same whatever order the records came in, and {@link org.muster.roster.Directory} holds one peer's
 * newest. Spreading the records is the business of {@code org.muster.membership}.
 */
package org.muster.roster;
