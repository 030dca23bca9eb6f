/** What the build does to the program's jars. None of it runs in a peer. */
package org.muster.cli.packaging;
