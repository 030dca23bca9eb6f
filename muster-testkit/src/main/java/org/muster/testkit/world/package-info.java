/**
 * Simulated machines, disks and links on one thread and one seed. It implements the interfaces
 * {@code Loop}, {@code Disk} and {@code Transport}, and knows nothing of the protocol that runs on
 * them. Start at {@link org.muster.testkit.world.World}.
 */
package org.muster.testkit.world;
