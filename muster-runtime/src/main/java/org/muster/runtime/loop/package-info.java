/**
 * Real loops. The peers of one process share a few Netty event loops and a few threads for blocking
 * work. Each peer stays on one event loop, and so do its sockets.
 */
package org.muster.runtime.loop;
