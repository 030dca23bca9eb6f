/** Takes rows back, by batch, import, address or age, and repeats that in a restored copy. */
package org.muster.store.removals;
