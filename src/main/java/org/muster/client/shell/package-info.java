/**
 * {@code muster shell}, on JLine. {@link org.muster.client.shell.Shell} reads and dispatches, and
 * {@link org.muster.client.shell.Session} holds the settings and does what each line asks.
 */
package org.muster.client.shell;
