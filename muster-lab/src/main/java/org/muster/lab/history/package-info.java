/** The benchmark of questions about a site's whole history, beside a plain DuckDB table. */
package org.muster.lab.history;
