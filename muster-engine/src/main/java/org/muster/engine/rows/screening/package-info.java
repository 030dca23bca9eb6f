/** Holds each site's contribution to what its plan allows, while the rows are merged. */
package org.muster.engine.rows.screening;
