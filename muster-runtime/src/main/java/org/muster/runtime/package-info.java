/**
 * The event loop, files and links of a real peer. They implement the interfaces {@code Loop},
 * {@code Disk} and {@code Transport}, for which the simulator has its own implementations.
 */
package org.muster.runtime;
