/**
 * What the tests of several modules share: synthetic logs, a simulated world, and identities made
 * from a seed. None of it is released.
 */
package org.muster.testkit;
