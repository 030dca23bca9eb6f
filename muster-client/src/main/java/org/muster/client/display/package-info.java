/**
 * Answers, refusals and progress as text for a terminal, shared by the commands and the shell.
 *
 * <p>Two rules hold throughout: rows are never shown without what they cover, and text from logs or
 * other sites cannot move the cursor.
 */
package org.muster.client.display;
