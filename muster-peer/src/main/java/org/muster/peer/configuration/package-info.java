/**
 * A site's one configuration file, in TOML.
 *
 * <p>{@link org.muster.peer.configuration.SiteConfiguration} is its shape, its checks and its
 * comments. To add a setting, add a component there; reading and writing follow from it.
 */
package org.muster.peer.configuration;
