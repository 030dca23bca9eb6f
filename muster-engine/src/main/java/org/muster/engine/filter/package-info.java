/**
 * Leaves rows at home under a leased filter. {@code protocol.filter} decides which leases a site
 * holds, and {@code sql.filter} which plans may use them.
 */
@NullMarked
package org.muster.engine.filter;

import org.jspecify.annotations.NullMarked;
