/**
 * A query's plan, as the SQL front end writes it and the engine reads it. Most of this package is
 * generated from {@code plan.proto}.
 */
package org.muster.core.plan;
