/** Judges whether a text may take the place of a blocklist or a named list. */
package org.muster.core.lists;
