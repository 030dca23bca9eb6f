/** Converts the files of earlier releases, once, when a peer first reads them. */
package org.muster.peer.conversion;
