/** A batch as its differences from a like one, for a convoy. */
package org.muster.engine.rows.differences;
