/**
 * The tables that a question can read besides the pact's own: the lists that are attached to it.
 */
package org.muster.sql.lists;
