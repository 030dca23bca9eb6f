/**
 * What a peer establishes about a plan before it acts on it: that its own version can compute it,
 * that it is well typed, and what an honest site's contribution to it must satisfy.
 */
package org.muster.core.plan.checks;
