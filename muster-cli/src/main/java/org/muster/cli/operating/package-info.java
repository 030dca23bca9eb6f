/** The commands of a site's administrator: running the peer, feeding it, and watching it. */
package org.muster.cli.operating;
