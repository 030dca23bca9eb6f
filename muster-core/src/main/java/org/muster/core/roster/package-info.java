/**
 * Who is a member. A charter names the stewards and the founding sites; signed records admit, move,
 * rekey and remove sites after that. {@link org.muster.core.roster.Roster} is the immutable result,
 * the same whatever order the records came in, and {@link org.muster.core.roster.Directory} holds
 * one peer's newest. Spreading the records is the business of {@code
 * org.muster.protocol.membership}.
 */
package org.muster.core.roster;
