class CreateShop < ActiveRecord::Migration[6.1]
  def change
    create_table :customers do |t|
      t.string :email, null: false, index: { unique: true }
      t.string :fax
      t.timestamps
    end
    create_table :products do |t|
      t.string :title, limit: 40, null: false
      t.decimal :price, precision: 8, scale: 2, null: false
      t.integer :stock, null: false, default: 0
      t.boolean :active, default: true
      t.json :details
    end
    create_table(:tags) { |t| t.string :name }
    create_join_table(:products, :tags) { |t| t.index %i[product_id tag_id] }
    create_table :orders do |t|
      t.references :customer, null: false, foreign_key: true
      t.string :payment
      t.integer :state
      t.integer :lock_version, null: false, default: 0
      t.timestamps
    end
    create_table :items do |t|
      t.references :order, null: false, foreign_key: true
      t.references :product, null: false, foreign_key: true
      t.integer :quantity, null: false
    end
  end
end
