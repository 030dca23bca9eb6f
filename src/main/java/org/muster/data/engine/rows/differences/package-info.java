/** A batch as its differences from a like one, for a convoy. */
package org.muster.data.engine.rows.differences;
