/**
 * Keys and signatures. A site has one Ed25519 key, which proves its name on links and signs its
 * records, queries and contributions. Stewards have keys of the same kind.
 */
package org.muster.core.identity;
